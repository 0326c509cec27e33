//! `meterline verify`: checks a receipt or a proof, with no network.

use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use meterline_protocol::{
    AccountId, Amount, PairProof, ProviderId, PublicKey, Receipt, Root, Statement,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::report::{Report, units};

#[derive(clap::Args)]
pub struct Args {
    /// A receipt in JSON or hex, or what `pay`, `accept` or `proof` printed with --json
    /// [default: standard input]
    file: Option<PathBuf>,
    /// For a receipt: the key of its hub, as the ledger has it
    #[arg(long, value_name = "KEY")]
    hub_key: Option<PublicKey>,
    /// For a proof: the id of its root, as the ledger has it
    #[arg(long, value_name = "ID")]
    root: Option<String>,
}

#[derive(Deserialize)]
struct Inclusion {
    account: AccountId,
    provider: ProviderId,
    total: Amount,
    root: Root,
    proof: PairProof,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let mut bytes = Vec::new();
        match &self.file {
            Some(file) => bytes = fs::read(file).with_context(|| file.display().to_string())?,
            None => _ = io::copy(&mut io::stdin(), &mut bytes)?,
        }
        let text = meterline_host::text::decode(&bytes);
        if let Ok(bytes) = hex::decode(text.trim()) {
            return self.receipt(&borsh::from_slice(&bytes).context("that is not a receipt")?);
        }
        let json: Value = serde_json::from_str(&text).context("that is neither JSON nor hex")?;
        // The refusal of a replay comes with the first payment's receipt, which is a good one.
        if let Some(outcome) = json.get("outcome").filter(|outcome| *outcome != "paid") {
            bail!("the outcome of that payment is {outcome}: do not serve");
        }
        let json = json.get("receipt").unwrap_or(&json);
        if json.get("statement").is_some() {
            self.receipt(&Receipt::deserialize(json).context("the receipt is malformed")?)
        } else if json.get("root").is_some() {
            self.proof(&Inclusion::deserialize(json).context("the proof is malformed")?)
        } else {
            bail!("that holds no receipt or proof: use the --json of `pay`, `accept` or `proof`")
        }
    }

    fn receipt(&self, receipt: &Receipt) -> Result<Report> {
        let Statement { ledger, account, provider, total, epoch, .. } = receipt.statement;
        let hub = account.hub;
        ensure!(self.root.is_none(), "that is a receipt, and --root checks only a proof");
        let key = self.hub_key.ok_or_else(|| {
            anyhow!("give hub {hub}'s key with --hub-key; `meterline status --json` lists it")
        })?;
        receipt.verify(&key)?;
        Ok(Report::new(
            format!(
                "Good receipt: on ledger {ledger}, account {account} had paid provider {provider} \
                 {} in all by epoch {epoch}.",
                units(total)
            ),
            json!({ "verified": "receipt", "statement": receipt.statement }),
        ))
    }

    fn proof(&self, it: &Inclusion) -> Result<Report> {
        let &Inclusion { account, provider, total, root, .. } = it;
        ensure!(self.hub_key.is_none(), "that is a proof, and --hub-key checks only a receipt");
        let id = root.id().to_string();
        ensure!(account.hub == root.hub, "the root is hub {}'s, and the account is not", root.hub);
        let shown = it.proof.verify(&root, account.index, provider);
        let shown = shown.map_err(|_| anyhow!("the proof does not lead to its root"))?;
        ensure!(shown == total, "the proof shows {shown}, not {total}");
        let caveat = match &self.root {
            Some(wanted) if wanted.trim().eq_ignore_ascii_case(&id) => "",
            Some(_) => bail!("the proof is under another root, {id}"),
            None => "\nAnyone can make up a root: check that this one is on the ledger.",
        };
        Ok(Report::new(
            format!(
                "Good proof: under root {id}, of epoch {}, account {account} has paid provider \
                 {provider} {}.{caveat}",
                root.epoch,
                units(total)
            ),
            json!({
                "verified": "proof", "root": id, "root_compared": self.root.is_some(),
                "account": account, "provider": provider, "total": total,
            }),
        ))
    }
}
