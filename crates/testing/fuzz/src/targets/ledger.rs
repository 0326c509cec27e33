//! The ledger's rules of money.

use std::sync::LazyLock;

use meterline_protocol::{
    Amount, Height, HubId, ProviderId, SecretKey, encode,
    ledger::{
        Action, Admission, Genesis, GenesisAccount, GenesisHub, GenesisProvider, Transaction,
        ValidatorInfo,
    },
};
use meterline_settlement::{Book, Chain, check};

use crate::Dice;

/// No signed action makes or loses money. Returns the fees that were paid.
pub fn run(input: &[u8]) -> u64 {
    let (mut chain, mut dice) = (Chain::new(&genesis()).expect("it is sound"), Dice::new(input, 0));
    let (ledger, supply) = (chain.book().ledger(), money(chain.book()));
    let keys = KEYS.each_ref().map(|key| key.public().0);
    while dice.has_input() {
        let sender = &KEYS[dice.below(KEYS.len())];
        let action =
            borsh::from_slice(&dice.encoding_among::<Action>(&keys)).expect("it has decoded once");
        let next = chain.newest().height.0 + 1;
        let bytes = encode(&Transaction::sign(sender, ledger, Height(next), next, action));
        if check(ledger, &bytes).is_ok_and(|checked| chain.admit(checked).is_ok()) {
            chain.make_block(next);
            assert_eq!(money(chain.book()), supply);
        }
    }
    chain.book().burned().0
}

fn money(book: &Book) -> Amount {
    let balances = KEYS.iter().map(|key| book.balance(&key.public()));
    let floats = (0..book.provider_count()).filter_map(|id| Some(book.float(ProviderId(id))?.held));
    balances
        .chain(floats)
        .chain(book.hubs(HubId(0)).map(|hub| hub.pool))
        .chain([book.burned()])
        .sum()
}

/// A hub, a provider, a payer who also owns the hub, and a validator who is also the admin.
pub static KEYS: LazyLock<[SecretKey; 4]> =
    LazyLock::new(|| [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32])));

pub fn genesis() -> Genesis {
    let [hub, provider, owner, validator] = KEYS.each_ref().map(SecretKey::public);
    let accounts = vec![GenesisAccount { owner, signer: owner, deposit: Amount(100), pairs: 1 }];
    let admission = Admission {
        key: hub,
        owner,
        addresses: vec!["hub:1".into()],
        relays: Vec::new(),
        validators: vec![validator],
        quorum: 1,
        max_pairs: 9,
    };
    Genesis {
        balances: KEYS.iter().map(|key| (key.public(), Amount(u64::MAX / 5))).collect(),
        providers: vec![GenesisProvider { key: provider, payee: provider }],
        validators: vec![ValidatorInfo {
            key: validator,
            address: "v:1".into(),
            proof_address: "v:2".into(),
        }],
        hubs: vec![GenesisHub { admission, accounts }],
        ..Genesis::empty(validator)
    }
}
