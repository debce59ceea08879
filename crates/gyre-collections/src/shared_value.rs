//! Copies of borrowed values that share their heap memory.

use std::marker::PhantomData;
use std::ops::Deref;
use std::rc::Rc;

use hashbrown::HashMap;

/// A copy from a [`ValueCache`].
pub(crate) enum SharedValue<T> {
    /// The value owns no heap memory, so sharing would cost more than it saves.
    Inline(T),
    Counted(Rc<T>),
}

impl<T> Deref for SharedValue<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match self {
            Self::Inline(value) => value,
            Self::Counted(value) => value,
        }
    }
}

/// Clones each value at most once. Its address identifies it for as long as it is borrowed.
pub(crate) struct ValueCache<'a, T> {
    copies: HashMap<*const T, Rc<T>>,
    borrow: PhantomData<&'a T>,
}

impl<'a, T: Clone> ValueCache<'a, T> {
    pub(crate) fn new() -> Self {
        Self {
            copies: HashMap::new(),
            borrow: PhantomData,
        }
    }

    pub(crate) fn share_value(&mut self, value: &'a T) -> SharedValue<T> {
        if !std::mem::needs_drop::<T>() {
            return SharedValue::Inline(value.clone());
        }
        let entry = self.copies.entry(std::ptr::from_ref(value));
        SharedValue::Counted(Rc::clone(entry.or_insert_with(|| Rc::new(value.clone()))))
    }
}
