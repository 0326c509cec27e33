//! `meterline withdraw`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow};
use futures_util::future::join_all;
use meterline_client::{Client, Error, Owned, Payer, Withdrawal};
use meterline_protocol::{AccountId, Amount, SecretKey};
use serde_json::json;

use super::{payer::OwnedAccount, positive};
use crate::report::{Report, Unfinished, units};

#[derive(clap::Args)]
pub struct Args {
    /// The most to take back [default: all that is unspent]
    #[arg(value_parser = positive)]
    amount: Option<Amount>,
    /// Ask for nothing more: only finish an earlier withdrawal that was interrupted
    #[arg(long, conflicts_with = "amount")]
    collect: bool,
    #[command(flatten)]
    account: OwnedAccount,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (owner, account) = self.account.find(client).await?;
        if self.collect {
            return collect(client, owner, account).await;
        }
        // The request must not depend on the hub's answer, or a hub could keep a deposit by silence.
        eprintln!("Waiting for a root that releases it...");
        match self.amount {
            None => cut_off(client, owner, account).await,
            Some(amount) => {
                let withdrawal = request(client, &owner, account, amount).await?;
                Ok(report(client, owner, account, withdrawal).await)
            }
        }
    }
}

async fn request(
    client: &Client,
    owner: &SecretKey,
    account: AccountId,
    amount: Amount,
) -> Result<Withdrawal> {
    let collect = format!("`withdraw --collect --account {account}`");
    match client.withdraw_until(owner, account, amount, client.outage(account.hub)).await {
        Err(error @ Error::Uncollected { .. }) => {
            Err(error).context(format!("do not run it again, but finish with {collect}"))
        }
        Err(error) if error.is_unknown() => {
            Err(error).context(format!("once it is requested, {collect} finishes it"))
        }
        paid => Ok(paid?),
    }
}

fn check_old_moves(owned: &Owned, named: AccountId) -> Result<()> {
    let open = owned.unrecorded_goals(named).into_iter().filter(|it| !it.is_cut_off());
    let reached = owned.within_reach(named);
    let ids =
        Vec::from_iter(open.filter(|it| !reached.contains(it)).map(|it| it.info.id.to_string()));
    anyhow::ensure!(
        ids.is_empty(),
        "release 0.2.0 did not record where its move led. If that was {}, withdraw from it by its id",
        ids.join(" or ")
    );
    Ok(())
}

/// Empties `named`, and every account to which moves lead its wallets. A move can end between the
/// reading of that list and a request, so it reads again until nothing more has arrived.
async fn cut_off(client: &Client, owner: SecretKey, named: AccountId) -> Result<Report> {
    let (mut asked, mut done) = (BTreeSet::new(), Vec::new());
    let empty_all = async {
        loop {
            let owned = client.owned(owner.public()).await?;
            let reached = owned.within_reach(named);
            let new = reached.iter().filter(|it| asked.insert((it.info.id, it.moves.received)));
            let mut accounts = Vec::from_iter(new.map(|it| it.info.id));
            match (accounts.is_empty(), done.is_empty()) {
                (true, false) => return check_old_moves(&owned, named),
                // It is not this key's, and the request says why.
                (true, true) => accounts.push(named),
                (false, _) => {}
            }
            let requests = accounts.iter().map(|&it| request(client, &owner, it, Amount::MAX));
            let mut ended = Ok(());
            for (withdrawal, &account) in join_all(requests).await.into_iter().zip(&accounts) {
                ended = ended.and(withdrawal.map(|it| done.push((account, it))));
            }
            ended?;
        }
    };
    let ended = empty_all.await;
    let add = |(_, a): (AccountId, Withdrawal), (last, b): (AccountId, Withdrawal)| {
        let paid = a.paid.zip(b.paid).map(|(a, b)| a + b);
        let (account_paid, collected) =
            (a.account_paid + b.account_paid, a.collected + b.collected);
        (last, Withdrawal { paid, account_paid, collected })
    };
    let Some((last, sum)) = done.into_iter().reduce(add) else {
        return Err(ended.expect_err("it ends well only after a withdrawal"));
    };
    let report = report(client, owner, last, sum).await;
    let unfinished = Unfinished("after a move, its signer may have money in another account");
    Ok(match ended {
        Ok(()) => report,
        Err(why) => report.stopped_by(&why.context(unfinished)),
    })
}

async fn collect(client: &Client, owner: SecretKey, account: AccountId) -> Result<Report> {
    let waited = tokio::select! {
        biased;
        waited = client.await_requests(account) => waited,
        why = client.outage(account.hub) => Err(why),
    };
    let collected = client.collect(&owner, account).await?;
    let withdrawal = Withdrawal { paid: Some(collected), account_paid: collected, collected };
    let report = report(client, owner, account, withdrawal).await;
    let unfinished =
        Unfinished("a request may still be waiting for a root, so collect again later");
    Ok(match waited {
        Ok(()) => report,
        Err(why @ Error::Frozen(_)) => report.stopped_by(&why.into()),
        Err(why) => report.stopped_by(&anyhow!(why).context(unfinished)),
    })
}

async fn report(
    client: &Client,
    owner: SecretKey,
    account: AccountId,
    Withdrawal { paid, account_paid, collected }: Withdrawal,
) -> Report {
    // A frozen hub's replicas may still answer, and know nothing of refunds.
    let is_frozen = client.hub(account.hub).await.is_ok_and(|hub| hub.frozen.is_some());
    let leaf = match is_frozen {
        true => None,
        false => Payer::manage(client, owner, account).await.ok().and_then(|it| it.last_balance()),
    };
    let available = leaf.map(|leaf| leaf.available());
    let standing = match available {
        Some(available) => format!("Account {account} can still spend {}.", units(available)),
        None if is_frozen => "Its hub is frozen, so `exit` gets back whatever is left.".into(),
        None => format!("Its hub has not said what account {account} can still spend."),
    };
    let all = units(account_paid);
    let moved = match paid {
        Some(paid) if paid == account_paid => format!("Withdrew {all}"),
        Some(paid) => format!("Withdrew {}, of {all} paid out for several requests", units(paid)),
        None => {
            format!("Withdrew {all} for several requests, and the hub has not said how it divides")
        }
    };
    Report::new(
        format!("{moved}. {standing}"),
        json!({
            "account": account, "paid": paid, "account_paid": account_paid,
            "collected": collected, "available": available,
        }),
    )
}
