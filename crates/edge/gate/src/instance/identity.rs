//! Which provider an instance sells for. Its keys name one, and so does a folder that has a store.

use std::{fs, path::Path};

use anyhow::{Result, bail};
use meterline_client::{Client, Error, Provider, ledger::Error::Failed};
use meterline_keeper::despite_outages;
use meterline_protocol::{LedgerId, ProviderId, PublicKey, SecretKey, ledger::Failure};

/// The name of a store's file, in its provider's part of the folder.
pub const STORE_FILE: &str = "provider.receipts";

/// The name of that part. Credit is owed by one provider on one ledger, and means nothing to another.
pub fn owner_name(ledger: LedgerId, provider: ProviderId) -> String {
    format!("{ledger}-{provider}")
}

/// The one provider on which the `keys` and the `folder` agree. To sell for any other would hide its
/// payers' credit, and pay its earnings to that other's payee.
pub async fn find(
    client: &Client,
    (key, next_key): (&SecretKey, Option<&SecretKey>),
    payee: Option<PublicKey>,
    folder: Option<&Path>,
) -> Result<Provider> {
    let (mut registered, mut other_payee) = (Vec::<Provider>::new(), None);
    // In this order a replacement between the two questions is not missed, and its key is the one kept.
    for key in [key].into_iter().chain(next_key) {
        match despite_outages(|| Provider::resume_to_sell(client, key.clone(), payee)).await {
            Err(meterline_keeper::Error::Client(
                Error::NotRegistered(_) | Error::Ledger(Failed(Failure::ReplacedKey { .. })),
            )) => {}
            Err(meterline_keeper::Error::Client(Error::WrongPayee(it))) => other_payee = Some(it),
            resumed => registered.insert(0, resumed?),
        }
    }
    registered.dedup_by_key(|it| it.id());
    let Some(named) = registered.last().map(Provider::id) else {
        if let Some(other) = other_payee {
            bail!(
                "the key's earnings go to {other}, which is not the `payee`: give your provider's \
                 current hot key, since a thief may have registered this one"
            );
        }
        bail!(Error::NotRegistered(key.public()));
    };
    if let Some(folder) = folder {
        let owners = owners_of_stores(folder, client.ledger().id())?;
        registered.retain(|it| owners.is_empty() || owners.contains(&it.id()));
        if registered.is_empty() {
            bail!(
                "the folder {} holds the store of provider {}, and the key is that of provider \
                 {named}: give the current hot key of the store's provider, or else another folder",
                folder.display(),
                owners[0]
            );
        }
    }
    if let [next, current] = &registered[..] {
        bail!(
            "`key_file` is the hot key of provider {}, and `next_key_file` that of provider {}: \
             make your own provider's key the `key_file`, and remove the other",
            current.id(),
            next.id()
        );
    }
    Ok(registered.remove(0))
}

fn owners_of_stores(folder: &Path, ledger: LedgerId) -> Result<Vec<ProviderId>> {
    let mut owners = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let owner = name.rsplit('-').next().and_then(|number| number.parse().ok());
        if let Some(owner) = owner.filter(|it| owner_name(ledger, *it) == name)
            && folder.join(name).join(STORE_FILE).try_exists()?
        {
            owners.push(owner);
        }
    }
    Ok(owners)
}
