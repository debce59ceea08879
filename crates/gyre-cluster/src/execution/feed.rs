//! An instance's subscription to its partition of the input log.

use gyre_dataflow::{Epoch, EpochInput, InputBatch};

use crate::control::ClusterView;
use crate::input::{InputDelivery, LogMessage};
use crate::{Address, Outbox, ServiceContext};

/// Takes sealed epochs from the local Log service, as many as can be in flight.
pub struct InputFeed {
    log: Address,
    subscription_id: u64,
    #[cfg(feature = "planted-bugs")]
    from_epoch: Epoch,
    max_epochs_in_flight: Epoch,
    /// The last epoch that the Log service may deliver.
    through_epoch: Epoch,
}

impl InputFeed {
    /// Subscribes to the epochs from `from_epoch` on. If `view` starts the workers from its
    /// snapshot, that is the input of `from_epoch`.
    pub fn subscribe(
        context: &ServiceContext,
        subscription_id: u64,
        from_epoch: Epoch,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Self {
        let log = Address::log(context.node_id);
        let max_epochs_in_flight = context.settings.max_epochs_in_flight as Epoch;
        let through_epoch = from_epoch + max_epochs_in_flight;
        outbox.send(
            log,
            LogMessage::Subscribe {
                subscription_id,
                from_epoch,
                through_epoch,
                snapshot: view.get_snapshot_start().map(|start| start.snapshot),
            },
        );
        Self {
            log,
            subscription_id,
            #[cfg(feature = "planted-bugs")]
            from_epoch,
            max_epochs_in_flight,
            through_epoch,
        }
    }

    /// Returns the input in `delivery`, unless it belongs to an earlier subscription.
    pub fn accept_delivery(&mut self, delivery: InputDelivery) -> Option<EpochInput> {
        let InputDelivery {
            subscription_id,
            epoch,
            checkpoint,
            batches,
        } = delivery;
        if subscription_id != self.subscription_id {
            return None;
        }
        #[cfg(feature = "planted-bugs")]
        let batches = {
            use gyre_log::planted_bugs::{PlantedBug, is_planted};
            let is_skipped =
                is_planted(PlantedBug::SkipReplay) && epoch > 0 && epoch == self.from_epoch;
            if is_skipped { Vec::new() } else { batches }
        };
        let batches = (batches.into_iter())
            .map(|batch| InputBatch::new(batch.offset, batch.event_count, batch.payload))
            .collect();
        Some(EpochInput {
            epoch,
            batches,
            checkpoint,
        })
    }

    /// Allows the epochs that can be in flight together with `oldest_epoch`.
    ///
    /// Credit is granted for twice as many at a time, so that few epochs wake the Log service.
    pub fn grant_credit(&mut self, oldest_epoch: Epoch, outbox: &mut Outbox) {
        if self.through_epoch < oldest_epoch + self.max_epochs_in_flight {
            self.through_epoch = oldest_epoch + 2 * self.max_epochs_in_flight;
            outbox.send(
                self.log,
                LogMessage::Credit {
                    through_epoch: self.through_epoch,
                },
            );
        }
    }
}
