//! A stranger fills a hub with pairs, and then gets in the way while it is retired.

use std::pin::pin;

use meterline_client::{Outcome, Provider, Reason};
use meterline_host::keyfile;
use meterline_protocol::{
    AccountId, Amount, Height, HubId, ProviderId, Refusal, SecretKey, Voucher,
    ledger::{Action, Effect, GenesisProvider, Terms},
};

use crate::{
    WEALTH,
    shop::{DEPOSIT, HUB, Shop, account},
    short_terms,
};

const MAX_PAIRS: u32 = 6;
const SUCCESSOR: HubId = HubId(1);

/// A hub with four payers, who have money for fees, and room for six pairs.
struct Market {
    shop: Shop,
    stranger: SecretKey,
    /// The keys of providers 1 and up, which are the stranger's own.
    providers: Vec<SecretKey>,
    terms: Terms,
}

impl Market {
    async fn start() -> Self {
        let stranger = keyfile::generate();
        let providers = Vec::from_iter((0..MAX_PAIRS).map(|_| keyfile::generate()));
        let terms = Terms { opening_pairs: 2, ..short_terms() };
        let shop = Shop::start_with(|plan| {
            plan.terms = terms;
            plan.hubs[0].max_pairs = MAX_PAIRS;
            plan.hubs[0].accounts.truncate(4);
            let owners = plan.hubs[0].accounts.iter().map(|account| account.owner);
            plan.balances.extend(owners.chain([stranger.public()]).map(|key| (key, WEALTH)));
            let own =
                |key: &SecretKey| GenesisProvider { key: key.public(), payee: stranger.public() };
            plan.providers.extend(providers.iter().map(own));
        })
        .await;
        Self { shop, stranger, providers, terms }
    }

    /// Offers a voucher, and returns the hub's refusal, if there is one.
    async fn refusal(
        &self,
        payer: &SecretKey,
        from: AccountId,
        to: u32,
        total: u64,
    ) -> Option<Refusal> {
        let key = if to == 0 { &self.shop.key } else { &self.providers[to as usize - 1] };
        let provider = Provider::new(self.shop.fleet.client(), ProviderId(to), key.clone());
        let ledger = self.shop.fleet.network().ledger;
        let voucher = Voucher::sign(payer, ledger, from, provider.id(), Amount(total));
        match provider.accept(voucher, None).await {
            Outcome::Paid(_) => None,
            Outcome::Refused(Reason::Hub(refusal)) => Some(refusal),
            other => panic!("{other:?}"),
        }
    }

    /// Has the stranger take all pairs but one, which payer 0 has with provider 0.
    async fn fill(&self) {
        let Self { shop, stranger, terms, .. } = self;
        assert_eq!(self.refusal(&shop.payers[0], account(0), 0, 10).await, None);
        let owners_money = shop.balance(&shop.owner()).await;
        let open = Action::OpenAccount { hub: HUB, signer: stranger.public(), deposit: DEPOSIT };
        let Ok(Effect::AccountOpened { account: own, .. }) = shop.act(stranger, open).await else {
            panic!("the account was not opened");
        };
        shop.fleet.client().settled(HUB).await.unwrap();
        let beyond_allowance = Some(Refusal::AllowanceUsed { allowance: 2 });
        for (provider, refusal) in [(1, None), (2, None), (3, beyond_allowance)] {
            assert_eq!(self.refusal(stranger, own, provider, 1).await, refusal);
        }
        shop.act(stranger, Action::BuyPairs { account: own, pairs: 4 }).await.unwrap();
        shop.fleet.client().settled(HUB).await.unwrap();
        for (provider, refusal) in [(3, None), (4, None), (5, None), (6, Some(Refusal::HubFull))] {
            assert_eq!(self.refusal(stranger, own, provider, 1).await, refusal);
        }
        assert_eq!(shop.balance(&shop.owner()).await, owners_money + terms.price_of_pairs(6));
    }
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn filling_a_hub_pays_its_owner_and_its_payers_move_whoever_sends_their_payouts() {
    let market = Market::start().await;
    let Market { shop, stranger, .. } = &market;
    let client = shop.fleet.client();
    let payers = &shop.payers;
    market.fill().await;
    assert_eq!(market.refusal(&payers[0], account(0), 0, 20).await, None);
    assert_eq!(market.refusal(&payers[1], account(1), 0, 10).await, Some(Refusal::HubFull));

    let owner = shop.owner();
    shop.act(&owner, Action::CloseHub { hub: HUB, successor: Some(SUCCESSOR) }).await.unwrap();
    let move_payer = async |index: u32| {
        client.move_account(&payers[index as usize], account(index), SUCCESSOR).await.unwrap()
    };
    let moved = move_payer(1).await;
    assert_eq!(moved.deposited, DEPOSIT);
    client.settled(SUCCESSOR).await.unwrap();
    assert_eq!(market.refusal(&payers[1], moved.account, 0, 10).await, None);

    // Anyone may send a refund. The stranger sends payer 0's, while that payer's move waits for it.
    client.drain(&owner, HUB).await.unwrap();
    shop.freeze().await;
    let closes = shop.fleet.ledger().freeze(HUB).await.unwrap().unwrap().closes;
    let mut moving = pin!(move_payer(0));
    tokio::select! {
        _ = &mut moving => panic!("the payer moved while the window was open"),
        reached = client.ledger().reach(Height(closes.0 - 2)) => reached.unwrap(),
    };
    client.refund(stranger, account(0)).await.unwrap();
    let moved = moving.await;
    assert_eq!(moved.deposited, DEPOSIT - Amount(20));

    // A payer that comes after the validators have forgotten the hub finds its money on its key.
    client.wind_up(&owner, HUB).await.unwrap();
    assert_eq!(shop.hub().await.pool, Amount::ZERO);
    assert_eq!(shop.earnings().await, Amount(20));
    shop.await_blocks(2).await;
    assert_eq!(shop.balance(&payers[2]).await, WEALTH + DEPOSIT);
    assert_eq!(move_payer(2).await.recovered, Amount::ZERO);
}
