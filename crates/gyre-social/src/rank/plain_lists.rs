//! Ascending lists by index.

use crate::graph::Vertex;

pub(super) struct Assignment {
    pub index: u32,
    pub element: Vertex,
    pub is_present: bool,
}

#[derive(Default)]
pub(super) struct PackedLists(Vec<Vec<Vertex>>);

impl PackedLists {
    pub fn get_length(&self, index: u32) -> u32 {
        self.0
            .get(index as usize)
            .map_or(0, |list| list.len() as u32)
    }
    pub fn for_each(&self, index: u32, visit: impl FnMut(Vertex)) {
        self.0
            .get(index as usize)
            .into_iter()
            .flatten()
            .copied()
            .for_each(visit)
    }
    pub fn append_to(&self, index: u32, list: &mut Vec<Vertex>) {
        self.for_each(index, |element| list.push(element))
    }
    pub fn prefetch_header(&self, _: u32) {}
    pub fn prefetch_list(&self, _: u32) {}
    pub fn set_list(&mut self, index: u32, list: &[Vertex]) {
        crate::state::grow_to(&mut self.0, index as usize + 1);
        self.0[index as usize] = list.to_vec();
    }
    pub fn apply_assignments(&mut self, assignments: &[Assignment], _: fn((), ())) {
        for assignment in assignments {
            let list = &mut self.0[assignment.index as usize];
            let position = list.partition_point(|&element| element < assignment.element);
            if assignment.is_present {
                list.insert(position, assignment.element)
            } else {
                assert_eq!(list.remove(position), assignment.element);
            }
        }
    }
}
