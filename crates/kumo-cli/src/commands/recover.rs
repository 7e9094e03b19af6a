//! `kumo recover`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kumo_chain::Change;
use kumo_ledger::Ledger;
use kumo_log::Hash;
use kumo_node::{DataDirectory, Takeover};
use reqwest::Method;
use serde_json::{Value, json};
use unicode_normalization::UnicodeNormalization;

use super::bundle::{upload_bundle, upload_checkpoints};
use crate::client::{Client, ConnectionArguments, ResponseError};
use crate::output::print_result;

/// A command's result as JSON and as text.
type Report = (Value, String);

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[command(subcommand)]
    command: RecoverCommand,
    /// Carry the command out. Without it, the command describes its effect and fails.
    #[arg(long, global = true)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum RecoverCommand {
    /// Keep this hub's chain, and confirm the other chain's writes on it. Run it on a running hub.
    ///
    /// Each write keeps its id and its writer, and is ordered once, however often this is repeated.
    ChooseChain {
        /// The output of `kumo bundle export` on nodes of the other chain. With none, halted hubs only
        /// vote again.
        #[arg(value_name = "BUNDLE")]
        bundles: Vec<PathBuf>,
        /// Also confirm writes that follow checkpoints or entries which no bundle has. Use it only if no node
        /// has those.
        #[arg(long)]
        allow_missing: bool,
    },
    /// Replace this node's chain by a peer's. Run it on a stopped node.
    Follow {
        /// The address of a node that has the chosen chain.
        #[arg(long, value_name = "ADDRESS")]
        peer: String,
        /// Do it although that chain lacks writes of this one, and leave them in a bundle for `choose-chain`.
        #[arg(long)]
        merge_later: bool,
    },
    /// Form a new confirmer set after a majority of hubs is gone for good. Run it on one stopped node.
    ///
    /// Use the node with the most checkpoints. It prints the code for `kumo recover accept`.
    Takeover {
        /// A member of the new confirmer set. Repeat it for each.
        #[arg(long = "confirmer", value_name = "NAME", required = true, value_parser = parse_name)]
        confirmers: Vec<String>,
        /// A member that also becomes an admin.
        #[arg(long = "admin", value_name = "NAME", value_parser = parse_name)]
        admins: Vec<String>,
    },
    /// Let this node follow a takeover, from its next start on.
    Accept {
        /// What `kumo recover takeover` printed. Take it only from the person who ran that.
        #[arg(
            value_name = "CODE",
            required = true,
            num_args = 1,
            value_delimiter = '_'
        )]
        codes: Vec<Hash>,
    },
    /// Make a member an admin after the last one is gone. Run it on a majority of running hubs within an hour.
    Admin {
        /// The member's name.
        name: String,
    },
}

fn parse_name(name: &str) -> Result<String, std::convert::Infallible> {
    Ok(name.nfc().collect())
}

pub async fn run_recover_command(arguments: RecoverArguments, is_json: bool) -> Result<()> {
    let RecoverArguments {
        command,
        yes,
        connection,
    } = arguments;
    let require_confirmation = |effect: &str| {
        ensure!(
            yes,
            "nothing was changed; with --yes, this command {effect}"
        );
        Ok(())
    };
    let get_directory = || {
        let path = connection.data_dir.as_ref();
        path.map(DataDirectory::new)
            .context("this command needs --data-dir")
    };
    let (result, text) = match command {
        RecoverCommand::ChooseChain {
            bundles,
            allow_missing,
        } => {
            require_confirmation(
                "keeps this hub's chain for good, and gives the other chain's confirmed writes new positions and outcomes",
            )?;
            choose_chain(
                &Client::from_arguments(&connection)?,
                &bundles,
                allow_missing,
            )
            .await?
        }
        RecoverCommand::Follow { peer, merge_later } => {
            require_confirmation(&format!(
                "replaces this node's confirmed history by that of {peer}"
            ))?;
            follow_chain(&get_directory()?, &peer, merge_later).await?
        }
        RecoverCommand::Takeover { confirmers, admins } => {
            if get_directory()?.needs_migration()? {
                require_confirmation(
                    "migrates this directory from an earlier release, and then changes the confirmers; to list the changes first, start and stop the node with this release",
                )?;
            }
            let takeover = Takeover::prepare(&get_directory()?, &confirmers, &admins)?;
            let changes = String::from_iter(takeover.changes().iter().map(describe_change));
            require_confirmation(&format!(
                "changes these members without the confirmers, which splits the database if a majority of them ever runs again:{changes}"
            ))?;
            let mut codes = takeover.list_earlier_codes()?;
            codes.push(takeover.commit()?);
            let code = join_codes(&codes);
            let text = format!(
                "The takeover is saved.{changes}\nStart this node. On every other node, run this command and restart it:\n  kumo recover accept {code} --yes"
            );
            (json!({"code": code}), text)
        }
        RecoverCommand::Accept { codes } => {
            require_confirmation(
                "lets the author of the code replace this node's confirmers and admins",
            )?;
            for code in &codes {
                get_directory()?.accept_takeover(*code)?;
            }
            let code = join_codes(&codes);
            (
                json!({"code": code}),
                "The takeover is accepted. Restart this node.".to_owned(),
            )
        }
        RecoverCommand::Admin { name } => {
            require_confirmation(&format!(
                "gives this hub's approval for {name:?} to add and remove any member"
            ))?;
            approve_admin(&Client::from_arguments(&connection)?, &name).await?
        }
    };
    Ok(print_result(is_json, &result, &text)?)
}

/// Joins `codes` into one word, so that it is copied whole.
fn join_codes(codes: &[Hash]) -> String {
    Vec::from_iter(codes.iter().map(Hash::to_string)).join("_")
}

fn describe_change(change: &Change) -> String {
    match change {
        Change::Put(member) => {
            let roles = Vec::from_iter(member.roles.iter().map(|role| role.name()));
            format!("\n  {:?} has the roles: {}", member.name, roles.join(", "))
        }
        Change::Remove(name) => format!("\n  {name:?} is removed"),
        _ => String::new(),
    }
}

async fn choose_chain(
    client: &Client,
    bundles: &[PathBuf],
    allows_missing: bool,
) -> Result<Report> {
    // Earlier releases refuse the parameter `allow_missing`.
    let route = match allows_missing {
        true => "/v1/recovery/choose-chain?confirm=true&allow_missing=true",
        false => "/v1/recovery/choose-chain?confirm=true",
    };
    #[derive(serde::Deserialize)]
    struct ChoiceSummary {
        merged_count: u64,
        invalid_count: u64,
        warning: Option<String>,
    }
    if bundles.is_empty() {
        client
            .fetch_json::<ChoiceSummary>(client.build_request(Method::POST, route))
            .await?;
    }
    let (mut merged_count, mut invalid_count, mut warnings) = (0, 0, Vec::new());
    // An entry that one bundle has unconfirmed may be in, or depend on, the checkpoints of a later one.
    if bundles.len() > 1 {
        for path in bundles {
            match upload_checkpoints::<ChoiceSummary>(client, route, path).await {
                Ok(summary) => merged_count += summary.merged_count,
                // The whole bundle may show the other chain by its position.
                Err(error)
                    if (error.downcast_ref::<ResponseError>())
                        .is_some_and(|error| error.code == "same_chain") => {}
                Err(error) => {
                    return Err(
                        error.context(format!("cannot merge the bundle {}", path.display()))
                    );
                }
            }
        }
    }
    for path in bundles {
        let context = || format!("cannot merge the bundle {}", path.display());
        // An empty body would choose the chain, and merge nothing.
        ensure!(
            path.metadata().with_context(context)?.len() > 0,
            "{}: it is empty",
            context()
        );
        let summary: ChoiceSummary = upload_bundle(client, route, path)
            .await
            .with_context(context)?;
        merged_count += summary.merged_count;
        invalid_count += summary.invalid_count;
        if let Some(warning) = summary.warning {
            // `recover follow` refuses to replace a node with unmerged writes, unless it has written this bundle.
            let is_node_replaced = (path.file_name())
                .is_some_and(|name| name.to_string_lossy().starts_with("unmerged-"));
            ensure!(!is_node_replaced, "{}: {warning}", context());
            warnings.push(format!("{}: {warning}", path.display()));
        }
    }
    let mut text = format!(
        "This hub's chain is chosen, and has confirmed {merged_count} more entries of the other one. Check \
         `kumo conflicts` and `kumo member list`, and run `kumo recover follow` on each node of the other chain."
    );
    if invalid_count > 0 {
        text += &format!(
            "\n{invalid_count} entries were left out: they are of forked logs or of non-members, or follow a lost entry."
        );
    }
    let mut result = json!({"merged_count": merged_count, "invalid_count": invalid_count});
    if !warnings.is_empty() {
        text += &format!(
            "\nWarning: the merge is incomplete.\n{}",
            warnings.join("\n")
        );
        result["warning"] = warnings.join("\n").into();
    }
    Ok((result, text))
}

async fn follow_chain(directory: &DataDirectory, peer: &str, merges_later: bool) -> Result<Report> {
    let summary = kumo_node::follow_chain(directory, Ledger, peer, merges_later).await?;
    let replaced = summary
        .replaced_directory
        .as_deref()
        .map(Path::to_string_lossy);
    let bundle = summary
        .unmerged_bundle
        .as_deref()
        .map(Path::to_string_lossy);
    let mut text = match &replaced {
        None => "This node has that chain already, so nothing was replaced. Start it.".to_owned(),
        Some(path) => {
            format!("This node now has the peer's chain. Start it. Its former data is in {path}.")
        }
    };
    if let Some(path) = &bundle {
        let path = shlex::try_quote(path)?;
        text += &format!(
            "\nRun `kumo recover choose-chain {path} --yes` on a hub, and then delete that file."
        );
    }
    Ok((
        json!({"replaced_directory": replaced, "unmerged_bundle": bundle}),
        text,
    ))
}

async fn approve_admin(client: &Client, name: &str) -> Result<Report> {
    let request = client.build_request(Method::POST, "/v1/recovery/admin?confirm=true");
    let response: Value = client
        .fetch_object(request.json(&json!({"name": name})), |body| {
            body["missing_approval_count"].is_u64()
        })
        .await?;
    let text = match &response["missing_approval_count"] {
        count if count == 0 => format!("{name:?} is an admin."),
        count => format!(
            "This hub has approved. {name:?} is not an admin yet: run this command on {count} more of the hubs within an hour."
        ),
    };
    Ok((response, text))
}
