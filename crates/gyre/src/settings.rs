//! `gyre settings` and `gyre token`.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use gyre_client::{Method, encode_path};
use gyre_http::{TOKEN_ID_LENGTH, TokenScope, generate_token, hash_token};
use gyre_model::api::{SettingList, TokenList};
use gyre_tools::{ConnectionArgs, print_line};

/// Show or change the settings of all nodes
#[derive(clap::Args)]
#[command(
    mut_args = |argument: clap::Arg| argument.global(true),
    after_help = "Examples:
  gyre settings
  gyre settings set retention.max_age 7d
  gyre settings set allowed_origins https://example.com,https://example.org
  gyre settings unset retention.max_age

The changeable keys are allowed_origins, archive_url, epochs.interval_ms and retention.max_age."
)]
pub struct SettingsCommand {
    #[command(subcommand)]
    change: Option<SettingChange>,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum SettingChange {
    /// Change a setting
    Set {
        /// The key, such as retention.max_age
        key: String,
        /// The new value, such as 7d
        value: String,
    },
    /// Restore the default of a setting
    Unset {
        /// The key
        key: String,
    },
}

impl SettingsCommand {
    pub async fn run(self) -> Result<()> {
        const PATH: &str = "/v1/settings";
        let (method, path) = match self.change {
            None => (Method::GET, PATH.to_owned()),
            Some(SettingChange::Set { key, value }) => {
                (Method::PUT, encode_path(PATH, &[&key], [("value", value)]))
            }
            Some(SettingChange::Unset { key }) => (Method::DELETE, encode_path(PATH, &[&key], [])),
        };
        let list: SettingList = self
            .connection
            .connect()?
            .with_command_fences()
            .request(method, &path)
            .await?;
        if self.json {
            return print_json(&list);
        }
        for (key, value) in &list.settings {
            print_line(format_args!("{key:20}{}", value.as_deref().unwrap_or("-")))?;
        }
        Ok(())
    }
}

/// List, create or revoke the tokens of all nodes
#[derive(clap::Args)]
#[command(
    mut_args = |argument: clap::Arg| argument.global(true),
    after_help = "Examples:
  gyre token list
  gyre token create write > producer.token
  gyre token revoke 3fa1c09e5b7d2468
  gyre token revoke $(cat producer.token)"
)]
pub struct TokenCommand {
    #[command(subcommand)]
    action: TokenAction,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum TokenAction {
    /// List the id and the scope of each token
    List {
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Create a token and print it. It cannot be shown again
    Create {
        /// What the token permits
        #[arg(value_parser = PossibleValuesParser::new(TokenScope::ALL.map(TokenScope::name))
            .map(|name| TokenScope::from_name(&name).expect("the name is one of Scope::ALL")))]
        scope: TokenScope,
    },
    /// Revoke a token
    Revoke {
        /// The token's id, or the token itself
        id: String,
    },
}

impl TokenCommand {
    pub async fn run(self) -> Result<()> {
        const PATH: &str = "/v1/tokens";
        let client = self.connection.connect()?;
        match self.action {
            TokenAction::List { json } => {
                let list: TokenList = client.request(Method::GET, PATH).await?;
                if json {
                    return print_json(&list);
                }
                for token in list.tokens {
                    print_line(format_args!("{}  {}", token.id, token.scope))?;
                }
            }
            TokenAction::Create { scope } => {
                let token = generate_token(scope);
                let path = format!(
                    "{PATH}?scope={}&sha256={}",
                    scope.name(),
                    hash_token(&token)
                );
                client
                    .with_command_fences()
                    .request::<TokenList>(Method::POST, &path)
                    .await?;
                print_line(token)?;
            }
            TokenAction::Revoke { mut id } => {
                if id.len() != TOKEN_ID_LENGTH {
                    id = hash_token(&id)[..TOKEN_ID_LENGTH].to_owned();
                }
                let path = encode_path(PATH, &[&id], []);
                client
                    .with_command_fences()
                    .request::<TokenList>(Method::DELETE, &path)
                    .await?;
                print_line(format_args!("Token {id} is revoked."))?;
            }
        }
        Ok(())
    }
}

fn print_json(reply: &impl serde::Serialize) -> Result<()> {
    Ok(print_line(serde_json::to_string(reply)?)?)
}
