//! The client that saves the log before the cluster deletes it, and that prunes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;
use tokio::time::sleep;

use super::{Recorder, send_request};
use crate::history::Operation;
use crate::saved_log::download_log;

const DOWNLOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Extends the log in `directory` to the last complete epoch, and then prunes all but the last
/// `retained_epochs` of the recorder's options.
pub(super) async fn download_and_prune(recorder: Arc<Recorder>, directory: PathBuf) {
    loop {
        let last_epoch = *recorder.complete_epoch.borrow();
        let download = download_log(&recorder.cluster, &directory, last_epoch).await;
        if download.is_ok()
            && let Some(epoch_count) = recorder.options.retained_epochs
        {
            let before_epoch = (last_epoch + 1).saturating_sub(epoch_count.get());
            let (node, invoked_at) = (recorder.cluster.choose_node(), recorder.get_time());
            let path = format!("/v1/prune?before_epoch={before_epoch}");
            let request = recorder.cluster.build_request(Method::POST, node, &path);
            recorder.add_record(node, invoked_at, Operation::Prune { before_epoch });
            if let Err(failure) = send_request(request).await {
                recorder.add_failure(node, invoked_at, &path, failure);
            }
        }
        sleep(DOWNLOAD_INTERVAL).await;
    }
}
