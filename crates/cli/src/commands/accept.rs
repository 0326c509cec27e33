//! `meterline accept`: takes one payment through the provider's store.

use std::{fmt::Display, process::ExitCode, time::Duration};

use anyhow::{Context, Result, bail};
use clap::builder::NonEmptyStringValueParser;
use meterline_client::{Client, Error as ClientError, Outcome, Reason};
use meterline_keeper::{Error, Keeper, Policy, Request, Undivided};
use meterline_protocol::{
    Amount, AttemptId, Hash, PublicKey, Refusal, SecretKey, Submission, Voucher, encode,
};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{ProviderFiles, positive, report_outcome, report_unknown};
use crate::{
    process,
    report::{Report, Unfinished, units},
};

/// A recovery waits for a root, and then for a round. This is for both, after the hub's epoch ends.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// How long a verdict is still waited for after a signal to stop.
const SIGNAL_GRACE: Duration = Duration::from_secs(3);
const ASK_AGAIN: Unfinished = Unfinished("the outcome is unknown, so run the same command again");

#[derive(clap::Args)]
pub struct Args {
    /// As `pay` prints it
    #[arg(value_parser = |text: &str| serde_json::from_str::<Voucher>(text).map_err(|error| {
        format!("give the JSON that `pay` prints, in single quotes ({error})")
    }))]
    voucher: Voucher,
    /// Take it only as a step of exactly this much
    #[arg(long, value_parser = positive)]
    price: Option<Amount>,
    /// Your own id for the work that it pays for. For a day, a repeat with the same id, voucher and
    /// price gets the first verdict, even if the first run was killed. To try a refused voucher
    /// again, use a new id
    #[arg(long, value_name = "ID", conflicts_with = "attempt", required_unless_present = "attempt", value_parser = NonEmptyStringValueParser::new())]
    request: Option<String>,
    /// Repeat the attempt whose outcome was unknown
    #[arg(long)]
    attempt: Option<AttemptId>,
    /// The most to have taken at one hub beyond what its newest root pays [default: ten minutes'
    /// takings there, and at least 1000000000]
    #[arg(long, value_parser = positive)]
    cap: Option<Amount>,
    /// The provider's payee. It sells nothing if the key earns for any other
    #[arg(long, value_name = "PUBLIC_KEY")]
    payee: Option<PublicKey>,
    #[command(flatten)]
    files: ProviderFiles,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { voucher, price, request, attempt, cap, payee, files } = self;
        let store = files
            .receipts
            .iter()
            .flat_map(|_| files.store())
            .map(|it| format!(" --receipts '{it}'"));
        let options = &String::from_iter(store.chain(cap.map(|cap| format!(" --cap {cap}"))));
        let open = async {
            let keeper =
                files.open_alone(client, Policy { cap, ..Policy::default() }, payee).await?;
            keeper.choose_bare_vouchers().await.map(|()| keeper).map_err(anyhow::Error::from)
        };
        let keeper = match open.await {
            Err(why) if is_for_orders(&why) => return Err(why),
            opened => opened,
        };
        let attempt = match &request {
            None => attempt.expect("one of the two is required"),
            Some(request) => {
                let (name, new) = name_request(&files.key.read()?, request, voucher, price);
                match &keeper {
                    Ok(keeper) => keeper.attempt_of_request(name, new).await.context(ASK_AGAIN)?,
                    Err(_) => new,
                }
            }
        };
        let submission = Submission { voucher, attempt, price };
        let unknown = |why: anyhow::Error| report_unknown(submission, why, options);
        let keeper = &match keeper {
            Ok(keeper) => keeper,
            Err(why) => return Ok(unknown(why)),
        };
        let interrupted = process::interrupted()?;
        let give_up = async {
            interrupted.await;
            sleep(SIGNAL_GRACE).await;
        };
        let mut may_be_charged = true;
        let decided = tokio::select! {
            decided = decide(keeper, submission, request.is_some(), &mut may_be_charged, options) => decided,
            () = give_up => return Ok(report_unknown(submission, "it was interrupted", options)),
        };
        // Once this try or an earlier one may have been charged, no error is a failure.
        match decided {
            Err(why) if may_be_charged => Ok(unknown(why)),
            decided => decided,
        }
    }
}

/// Such a store will never decide a bare voucher.
fn is_for_orders(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(Error::TakesOrders(_) | Error::HasSeller(_)))
}

async fn decide(
    keeper: &Keeper,
    submission: Submission,
    is_named: bool,
    may_be_charged: &mut bool,
    options: &str,
) -> Result<Report> {
    let mut known = Request::default();
    if is_named {
        known = keeper.begin_request(submission.attempt).await?;
        *may_be_charged = known.refusal.is_some() || keeper.has_noted(&submission).await?;
    }
    let outcome = match &known.refusal {
        Some(_) if known.has_other_runs() => keeper.fetch(submission).await,
        Some(refusal) => return Ok(serde_json::from_slice(refusal)?),
        None if *may_be_charged => keeper.submit(submission).await,
        None => keeper.submit_new(submission).await,
    };
    *may_be_charged |= matches!(outcome, Ok(_) | Err(Error::Unsaved { .. }));
    let report = conclude(keeper, submission.voucher, outcome?, options).await?;
    if !is_named || report.code() != ExitCode::FAILURE {
        return Ok(report);
    }
    let first = keeper.refuse_request(submission.attempt, serde_json::to_vec(&report)?);
    Ok(serde_json::from_slice(&first.await?)?)
}

/// A request's name, and an attempt for its first run. Every run makes that attempt, which the hub and
/// the store each take once. The key keeps a payer who can choose ids from finding two that give one.
fn name_request(
    key: &SecretKey,
    request: &str,
    voucher: Voucher,
    price: Option<Amount>,
) -> (Hash, AttemptId) {
    let message = encode(&("accept --request", request, voucher.account, voucher.total, price));
    let keyed = Hash::of(&[key.expose_seed(), &message]);
    (Hash::of(&[&message]), AttemptId(*keyed.0.first_chunk().expect("a hash is longer than an id")))
}

/// Reports an outcome. If the hub can no longer tell, it finds out from the hub's root.
async fn conclude(
    keeper: &Keeper,
    voucher: Voucher,
    outcome: Outcome,
    options: &str,
) -> Result<Report> {
    keeper.await_witness().await;
    if let Outcome::Unknown { submission, why } = &outcome
        && !matches!(why, ClientError::Inconclusive { .. })
        && let Some(step) = keeper.taken_by(submission).await?
    {
        return Ok(report_recovery(*submission, step));
    }
    let Outcome::Unknown { submission, why: ClientError::Inconclusive { .. } } = outcome else {
        return Ok(report_outcome(voucher, outcome, options));
    };
    let ledger = keeper.provider().client().ledger();
    let refusal = match ledger.account(voucher.account).await? {
        None => Refusal::UnknownAccount,
        Some(account) if !voucher.is_signed_by(&account.signer, ledger.id()) => {
            Refusal::BadSignature
        }
        Some(_) if voucher.provider != keeper.provider().id() => {
            let reason = Reason::NotOurs { ours: keeper.provider().id() };
            return Ok(report_outcome(voucher, Outcome::Refused(reason), options));
        }
        Some(_) => {
            eprintln!("The hub can no longer tell. Finding out from its root...");
            let recover = async {
                match keeper.recover_work(&submission).await {
                    Err(Error::Undivided(it)) => Ok(report_undivided(submission, &it)),
                    Err(why @ Error::EarlierStore) => {
                        Ok(report_refusal(json!({ "voucher": voucher }), "earlier_store", why))
                    }
                    owed => Ok(report_recovery(submission, owed?)),
                }
            };
            return tokio::select! {
                report = recover => report,
                () = keeper.provider().overdue(voucher.account.hub, RECOVERY_TIMEOUT) => bail!(
                    "it waits for the hub's next root, a validator, or `exit`"
                ),
            };
        }
    };
    Ok(report_outcome(voucher, Outcome::Refused(Reason::Hub(refusal)), options))
}

fn report_recovery(Submission { voucher, price, .. }: Submission, owed: Amount) -> Report {
    let (account, amount) = (voucher.account, units(owed));
    let json = |outcome| json!({ "outcome": outcome, "voucher": voucher, "owed": owed, "shared_with": [] });
    if owed == Amount::ZERO {
        let why = "this step was never paid, or it has bought work already";
        report_refusal(json("refused"), "nothing_owed", why)
    } else if price.is_some_and(|price| owed < price) {
        let text = format!("Account {account} paid only {amount} of the price, and is owed that.");
        Report::new(text, json("short")).failed()
    } else {
        let text = format!(
            "Account {account} paid {amount}. There is no receipt, but the store or a root shows it."
        );
        Report::new(text, json("recovered"))
    }
}

fn report_refusal(mut json: Value, reason: &str, why: impl Display) -> Report {
    let text = format!("Refused: {why}.");
    (json["outcome"], json["reason"], json["error"]) =
        (json!("refused"), json!(reason), json!(text));
    Report::new(text, json).failed()
}

fn report_undivided(submission: Submission, undivided: &Undivided) -> Report {
    let others = Vec::from_iter(undivided.attempts.iter().filter(|&&it| it != submission.attempt));
    let json = json!({
        "outcome": "undivided",
        "voucher": submission.voucher,
        "id": undivided.id,
        "sum": undivided.sum,
        "shared_with": others,
    });
    Report::new(format!("Undivided: {undivided}."), json).failed()
}
