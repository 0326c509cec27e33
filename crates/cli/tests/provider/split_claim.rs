//! A claim that the ledger takes only in parts.

use meterline_client::Outcome;
use meterline_protocol::{
    Amount, HubId, Voucher,
    ledger::{Action, Rejection, Terms},
};

use crate::{
    faulty::Faults,
    shop::{HUB, Shop, until},
};

const NO_FEE: Rejection = Rejection::CannotPayFee { balance: Amount(0), fee: Amount(1) };

struct OneRowAndOneFee;

impl Faults for OneRowAndOneFee {
    fn screen(&self, action: &Action) -> Result<(), Rejection> {
        match action {
            Action::Claim { rows, .. } if rows.len() > 1 => Err(Rejection::TooLarge),
            Action::Claim { rows, .. } if rows[0].hub == HUB => Err(NO_FEE),
            _ => Ok(()),
        }
    }
}

#[tokio::test]
async fn a_split_claim_that_runs_out_of_fees_says_what_it_was_paid() {
    let shop = Shop::start(Terms::default()).await;
    let (provider, _) = shop.provider_through(OneRowAndOneFee);
    let (ledger, signer) = (shop.fleet.ledger(), shop.key.public());
    let open = Action::OpenAccount { hub: HubId(1), signer, deposit: Amount(7) };
    ledger.execute(&shop.key, open).await.unwrap();
    let account = "1/0".parse().unwrap();
    let other = Voucher::sign(&shop.key, shop.ledger_id(), account, provider.id(), Amount(7));
    for voucher in [shop.sign(0, 5), other] {
        until("a receipt", async || {
            matches!(provider.accept(voucher, None).await, Outcome::Paid(_))
        })
        .await;
    }
    until("both roots", async || {
        let hubs = ledger.hubs().await.unwrap();
        hubs.iter().all(|hub| hub.newest.is_some_and(|it| it.root.providers.sum > 0))
    })
    .await;

    let refusal = meterline_client::Error::Ledger(NO_FEE.into());
    let claim = provider.claim().await.unwrap();
    assert_eq!((claim.paid, claim.missed), (Amount(7), vec![(HUB, refusal.clone())]));
    assert_eq!(shop.earnings().await, Amount(7));
    assert_eq!(provider.claim().await, Err(refusal));
}
