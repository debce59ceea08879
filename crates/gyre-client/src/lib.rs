//! An asynchronous client of the Gyre HTTP API.
//!
//! A [`Client`] retries and fails over between nodes. A [`Producer`] saves each batch exactly
//! once, and a [`Subscription`] delivers each complete epoch exactly once, across node failures.
//!
//! ```no_run
//! use gyre_client::{Client, ClientConfig, EventBatch};
//! use gyre_model::Event;
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(ClientConfig::new(["127.0.0.1:7400", "127.0.0.1:7401"]))?;
//! let mut producer = client.open_producer("signups").await?;
//! let batch = EventBatch::from_events(&[Event::Follow { source: 1, target: 2 }])?;
//! let receipt = producer.send(&batch).await?;
//! client.wait_for_summary(receipt.epoch.into()).await?;
//! let account = client.get_account(receipt.epoch.into(), 2).await?;
//! assert_eq!(account.value.community, 1);
//! # Ok(())
//! # }
//! ```

mod changes;
mod client;
mod error;
mod history_pin;
mod http;
mod liveness;
mod membership;
mod node_list;
mod producer;
mod queries;
mod results;
mod saved_batches;
mod subscription;
mod views;

pub use changes::ChangeReader;
pub use client::{Client, ClientConfig};
pub use error::ClientError;
pub use http::encode_path;
pub use producer::{EventBatch, Producer};
pub use queries::{EpochSelector, ExportFormat};
pub use reqwest::Method;
pub use saved_batches::SavedBatches;
pub use subscription::{Subscription, SubscriptionEvent, SubscriptionOptions};
