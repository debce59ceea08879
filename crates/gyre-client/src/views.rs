//! Requests for the definitions and the results of views.

use gyre_model::api::{
    Complete, ErrorCode, GroupDetails, GroupMemberPage, GroupPage, MembershipPage, ViewList,
    ViewReceipt, ViewState,
};
use gyre_model::{AccountId, ViewRule};
use reqwest::Method;
use serde::de::DeserializeOwned;

use crate::http::encode_path;
use crate::{Client, ClientError, EpochSelector};

const FENCE_PATH: &str = "/v1/view-fence";

/// The largest `limit` of a page.
const PAGE_ROW_COUNT: usize = 10_000;

/// `after` is the `next_after` of the previous page, which must be from the same numbered epoch.
impl Client {
    /// Defines or replaces the view `name`.
    pub async fn apply_view(
        &self,
        name: &str,
        rule: &ViewRule,
    ) -> Result<ViewReceipt, ClientError> {
        let path = encode_path("/v1/views", &[name], None);
        (self.with_fences(FENCE_PATH).request_with_body(
            Method::PUT,
            &path,
            &serde_json::json!(rule),
        ))
        .await
    }

    /// Deletes the view `name`. If a reply is lost, the receipt may have a later epoch than the deletion.
    pub async fn drop_view(&self, name: &str) -> Result<ViewReceipt, ClientError> {
        let definitions = self.list_view_definitions().await?;
        let was_defined = definitions.views.iter().any(|view| view.name == name);
        let path = encode_path("/v1/views", &[name], None);
        match self
            .with_fences(FENCE_PATH)
            .request(Method::DELETE, &path)
            .await
        {
            Err(error) if was_defined && error.code() == Some(ErrorCode::NotFound) => {
                let epoch = self.get_log_epochs().await?.open_epoch;
                Ok(ViewReceipt { epoch })
            }
            result => result,
        }
    }

    /// Returns the definitions after every acknowledged change.
    pub async fn list_view_definitions(&self) -> Result<ViewList, ClientError> {
        self.request(Method::GET, "/v1/views").await
    }

    /// Returns the definitions and the counts of the views at `epoch`.
    pub async fn list_views(
        &self,
        epoch: EpochSelector,
    ) -> Result<Complete<ViewList<ViewState>>, ClientError> {
        (self.request(Method::GET, &format!("/v1/epochs/{epoch}/views"))).await
    }

    /// Returns one page of the groups of the view `name`, largest first.
    pub async fn list_groups(
        &self,
        epoch: EpochSelector,
        name: &str,
        after: Option<AccountId>,
    ) -> Result<Complete<GroupPage>, ClientError> {
        self.get_view_page(epoch, &[name], after).await
    }

    /// Returns one page of the accounts in all groups of the view `name`.
    pub async fn list_view_accounts(
        &self,
        epoch: EpochSelector,
        name: &str,
        after: Option<AccountId>,
    ) -> Result<Complete<MembershipPage>, ClientError> {
        self.get_view_page(epoch, &[name, "accounts"], after).await
    }

    /// Returns the group of `member` in the view `name`, with its topics.
    pub async fn get_group(
        &self,
        epoch: EpochSelector,
        name: &str,
        member: AccountId,
    ) -> Result<Complete<GroupDetails>, ClientError> {
        let segments = [name, "groups", &member.to_string()];
        let path = encode_path(&format!("/v1/epochs/{epoch}/views"), &segments, None);
        self.request(Method::GET, &path).await
    }

    /// Returns one page of the members of the group of `member` in the view `name`.
    pub async fn list_group_members(
        &self,
        epoch: EpochSelector,
        name: &str,
        member: AccountId,
        after: Option<AccountId>,
    ) -> Result<Complete<GroupMemberPage>, ClientError> {
        let segments = [name, "groups", &member.to_string(), "members"];
        self.get_view_page(epoch, &segments, after).await
    }

    async fn get_view_page<T: DeserializeOwned>(
        &self,
        epoch: EpochSelector,
        segments: &[&str],
        after: Option<AccountId>,
    ) -> Result<T, ClientError> {
        let parameters = [("limit", PAGE_ROW_COUNT.to_string())].into_iter();
        let parameters = parameters.chain(after.map(|after| ("after", after.to_string())));
        let path = encode_path(&format!("/v1/epochs/{epoch}/views"), segments, parameters);
        self.request(Method::GET, &path).await
    }
}
