//! The construction of services, shared by the production runtime and the simulator.

use std::sync::Arc;

use gyre_checkpoint::StoreService;
use gyre_control::ControlService;
use gyre_dataflow::Job;
use gyre_execution::{RebuildService, WorkerService, remove_spill_files};
use gyre_input::LogService;
use gyre_protocol::{Fatal, Service, ServiceContext, ServiceId};

/// The services that run on every node. Workers run where the view places them.
pub const PERMANENT_SERVICES: [ServiceId; 3] =
    [ServiceId::Log, ServiceId::Store, ServiceId::Control];

/// Constructs the service `id`, which recovers whatever it has on disk.
///
/// # Panics
///
/// Panics if `id` is [`ServiceId::Gateway`], which is part of the driver.
pub fn create_service(
    id: ServiceId,
    context: ServiceContext,
    job: &Arc<dyn Job>,
) -> Result<Box<dyn Service>, Fatal> {
    Ok(match id {
        ServiceId::Log => Box::new(LogService::new(context)?),
        ServiceId::Control => {
            // No worker runs before this service has published a view.
            remove_spill_files(&*context.file_system)?;
            Box::new(ControlService::new(context)?)
        }
        ServiceId::Store => Box::new(StoreService::new(context)?),
        ServiceId::Worker(id) if id.is_rebuild() => {
            Box::new(RebuildService::new(context, id, Arc::clone(job)))
        }
        ServiceId::Worker(id) => Box::new(WorkerService::new(context, id, Arc::clone(job))?),
        ServiceId::Gateway => panic!("the gateway is not a service"),
    })
}
