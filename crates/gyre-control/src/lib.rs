//! The control plane: membership, placement, failure handling and announcements.
//!
//! One Raft group, the metadata group, commits every view and every epoch's summary.
//! Its leader runs the controller, which turns the nodes' reports into the next view. A fan-out
//! tree carries reports and requests up and committed results down, so that the leader's packet
//! rate does not depend on the size of the cluster. The view and the messages are in
//! [`gyre_protocol::control`].
//!
//! | Module | Holds |
//! |---|---|
//! | `settings_vote` | How nodes agree on the settings in the view |
//! | `metadata` | The Raft group, its commands and the summaries in its log |
//! | `controller` | The planner: liveness, stragglers, speeds, workers, checkpoints, replicas |
//! | `tree`, `feed`, `reads`, `offers` | The fan-out tree and what travels along it |
//! | `cluster_clock`, `seal_times` | The time on which the replicas agree, and `sealed_at` |
//! | `peer_monitor`, `node_report` | What a node observes and tells the controller |
//! | [`pruner`] | When a snapshot replaces pruned input |
//! | `service` | [`ControlService`], which ties these together |

mod cluster_clock;
mod controller;
mod feed;
mod history_file;
mod metadata;
mod node_report;
mod offers;
mod peer_monitor;
pub mod pruner;
mod reads;
mod running_clock;
mod seal_times;
mod service;
mod settings_vote;
mod tree;
mod view_file;

pub use history_file::{OUTDATED_MARKER, create_marker};
pub use metadata::DIRECTORY as METADATA_DIRECTORY;
pub use metadata::import::{NodeImporter, RetainedHistory, SummaryImporter};
pub use service::ControlService;
pub use view_file::{add_view_owner, load_history, load_view, save_view};
