//! A client's access to the settings in the metadata group.

use std::sync::Arc;

use gyre_protocol::control::{
    ClusterSettings, ClusterView, ControlError, ControlReply, ControlRequest, SettingsSource,
};
use tokio::sync::watch;

use super::NodeHandle;

impl NodeHandle {
    /// Returns the settings of the node's current view, if it has one.
    pub fn get_cluster_settings(&self) -> Option<Arc<ClusterSettings>> {
        self.supervisor.view.borrow().as_ref()?.settings.clone()
    }

    /// Returns the newest settings that the node knows, with or without a quorum.
    ///
    /// In the first seconds after a start, it waits for a quorum.
    pub async fn find_cluster_settings(
        &self,
    ) -> Result<(Option<Arc<ClusterSettings>>, SettingsSource), ControlError> {
        if let Some(settings) = self.get_cluster_settings() {
            return Ok((Some(settings), SettingsSource::Quorum));
        }
        match self.request_control(ControlRequest::GetSettings).await? {
            ControlReply::Settings(settings, source) => Ok((settings, source)),
            reply => unreachable!("a request for the settings was answered with {reply:?}"),
        }
    }

    /// Returns settings that include every change committed before the call.
    pub async fn read_cluster_settings(&self) -> Result<Arc<ClusterSettings>, ControlError> {
        // The Control service publishes its view before it answers a linearizable read.
        self.get_latest(false).await?;
        self.get_cluster_settings().ok_or_else(|| {
            ControlError::Unavailable("the nodes have not agreed on their settings yet".to_owned())
        })
    }

    /// Reads the view with which the node would restart. It blocks.
    pub fn load_stored_view(&self) -> std::io::Result<Option<ClusterView>> {
        let context = &self.supervisor.context;
        gyre_control::load_view(&*context.file_system, context.cluster.cluster_id)
    }

    /// Watches the result of [`Self::get_view`].
    pub fn watch_view(&self) -> watch::Receiver<Option<Arc<ClusterView>>> {
        self.supervisor.view.subscribe()
    }
}
