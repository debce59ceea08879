//! The permission of one process to start the metadata group without the confirmation of other members.
//!
//! A reinstalled node has the same files as at its first start, and a restored one the same as before
//! other nodes joined. So the permission is never stored. See `journal/cluster-formation.md`.

/// Whether a node can start the metadata group, as far as its process knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FormationPhase {
    /// The node is reading its disk, or waits for other members of an existing cluster.
    #[default]
    Rejoining,
    /// The node is an initial member, and has seen no sign that the cluster has run.
    New,
    /// The disk names no other metadata replica, but may be from before other nodes joined.
    SoleMember,
    /// A quorum has confirmed the node's view.
    Active,
}

/// What the Control service and the API of a node share about its activation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activation {
    /// The phase, which the Control service sets.
    pub phase: FormationPhase,
    /// Whether an operator has activated this process.
    pub is_requested: bool,
    /// Whether the cluster was created with one host and has never accepted joins. No other node can
    /// then have a newer log, so a restart needs no activation.
    pub is_standalone: bool,
}

impl Activation {
    /// Returns the reason and the remedy if the node waits for an activation.
    pub fn explain_wait(&self) -> Option<&'static str> {
        match self.phase {
            _ if self.is_requested => None,
            FormationPhase::New => Some(
                "the cluster is waiting for activation, because this node has never reached it; if \
                 the cluster is new, run `gyre activate`, and otherwise start its other members",
            ),
            FormationPhase::SoleMember => Some(
                "the cluster is waiting for activation, because the disk of its only known member may \
                 be from before a join; if it has no other member, run `gyre activate`, and \
                 otherwise start the others",
            ),
            FormationPhase::Rejoining | FormationPhase::Active => None,
        }
    }
}
