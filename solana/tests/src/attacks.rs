//! The usual attacks on a Solana program. Each must fail, and for the expected reason.

use meterline_protocol::{ledger::*, *};
use meterline_solana_layout::*;
use solana_program_runtime::{
    declare_process_instruction, solana_sbpf::program::BuiltinFunctionDefinition,
};

use crate::{ledger::*, story::*, vm::*, world::*};

const FALSE: Address = Address([3; 32]);
const FALSE_MINT: Address = Address([4; 32]);
const TOKEN_2022: Address = Address::known("TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb");
// SPL Token's errors.
const TOO_FEW_TOKENS: Fault = Fault("Custom(1)");
const OTHER_MINT: Fault = Fault("Custom(3)");
const OTHER_OWNER: Fault = Fault("Custom(4)");
const FROZEN: Fault = Fault("Custom(17)");

fn funded() -> Ledger {
    let mut ledger = Ledger::new(setup());
    ledger.fund(key(RICH), 1000);
    ledger
}

fn fund(payer: usize, from: Address, amount: u64) -> Call {
    Call::fund(program(), wallet(payer), from, key(STRANGER), Amount(amount))
}

fn cash_out(to: Address, amount: u64) -> Action {
    Action::CashOut { to: to.0, amount: Amount(amount) }
}

fn changed(call: &Call, address: Address, change: impl Fn(&mut AccountMeta)) -> Call {
    let mut call = call.clone();
    change(call.accounts.iter_mut().find(|it| it.address == address).unwrap());
    call
}

fn swapped(call: &Call, old: Address, new: Address) -> Call {
    changed(call, old, |it| it.address = new)
}

fn unsigned(call: &Call, address: Address) -> Call {
    changed(call, address, |it| it.is_signer = false)
}

#[test]
fn a_missing_signature() {
    let (mut vm, call) = (Vm::new(), Call::initialize(program(), wallet(0), setup()));
    vm.refuses(&unsigned(&call, program()), Fault::NOT_SIGNED);
    vm.refuses(&unsigned(&call, wallet(0)), Fault::NOT_SIGNED);
    vm.refuses(&swapped(&call, program(), wallet(1)), Fault::MISSING_ACCOUNT);

    let mut ledger = funded();
    ledger.vm.refuses(&unsigned(&fund(0, TOKENS, 1), wallet(0)), Fault::NOT_SIGNED);
    ledger.vm.refuses(&fund(1, TOKENS, 1), OTHER_OWNER);
    let call = ledger.call_for(RICH, cash_out(TOKENS, 1));
    ledger.vm.refuses(&unsigned(&call, wallet(0)), Fault::NOT_SIGNED);

    // The carrier redirects a payment, and then signs for somebody else.
    ledger.vm.add_tokens(FALSE, MINT, wallet(1), 0);
    let mut redirected = ledger.sign(&KEYS[RICH], cash_out(TOKENS, 1));
    redirected.body.action = cash_out(FALSE, 1);
    let mut forged = ledger.sign(&KEYS[STRANGER], cash_out(FALSE, 1));
    forged.body.sender = key(RICH);
    for transaction in [redirected, forged] {
        assert_eq!(
            ledger.execute(&ledger.call(&transaction)),
            Fate::Rejected(Rejection::BadSignature)
        );
    }
    ledger.audit();
}

#[test]
fn initializing_again_or_badly_or_not_at_all() {
    let (mut vm, good) = (Vm::new(), setup());
    vm.refuses(&fund(0, TOKENS, 1), Fault::NOT_INITIALIZED);
    let terms = Terms { presentation: 1, ..good.terms };
    for bad in [
        Setup { admin: WEAK, ..good },
        Setup { slots_per_height: 0, ..good },
        Setup { terms, ..good },
    ] {
        vm.refuses(&Call::initialize(program(), wallet(0), bad), Fault::BAD_SETUP);
    }
    let mut ledger = Ledger::on(vm, good);
    ledger.pass(1000 * SLOTS);
    assert_eq!(ledger.sweep(wallet(0)), 0);
    let again = Call::initialize(program(), wallet(0), Setup { admin: key(STRANGER), ..good });
    ledger.vm.refuses(&again, Fault::INITIALIZED);
    for data in [vec![], vec![4], [&again.data[..], &[0]].concat()] {
        ledger.vm.refuses(&Call { data, ..again.clone() }, Fault::MALFORMED);
    }
    ledger.audit();
}

#[test]
fn a_false_mint_vault_or_token_program() {
    let mut vm = Vm::new();
    let initialize = |mint| Call::initialize(program(), wallet(0), Setup { mint, ..setup() });
    vm.add_mint(FALSE_MINT, TOKEN_2022);
    vm.refuses(&initialize(FALSE_MINT), Fault::WRONG_OWNER);
    vm.refuses(&initialize(TOKENS), Fault("Custom(2)"));

    let (mut ledger, vault) = (funded(), at(Seed::Vault));
    let [out, to_false, to_vault] =
        [TOKENS, FALSE, vault].map(|to| ledger.call_for(RICH, cash_out(to, 5)));
    let vm = &mut ledger.vm;
    vm.add_mint(FALSE_MINT, Address::TOKEN_PROGRAM);
    vm.add_tokens(FALSE, FALSE_MINT, wallet(0), 100);
    vm.refuses(&fund(0, FALSE, 5), OTHER_MINT);
    vm.refuses(&to_false, OTHER_MINT);

    vm.put(FALSE, TOKEN_2022, vm.account(TOKENS).data);
    vm.refuses(&fund(0, FALSE, 5), Fault::WRONG_OWNER);

    vm.add_tokens(FALSE, MINT, vault, 100);
    vm.refuses(&swapped(&out, TOKENS, FALSE), Fault::MISSING_ACCOUNT);
    for call in [fund(0, TOKENS, 5), out] {
        vm.refuses(&swapped(&call, vault, FALSE), Fault::MISSING_ACCOUNT);
        vm.refuses(&swapped(&call, Address::TOKEN_PROGRAM, TOKEN_2022), Fault("MissingAccount"));
    }
    vm.refuses(&fund(0, vault, 5), Fault::REPEATED_ACCOUNT);
    vm.refuses(&to_vault, Fault::REPEATED_ACCOUNT);
    ledger.audit();
}

/// A stranger can make a copy that another program owns, or give this program an account of zeros,
/// or list another account of the same kind. Only a test can change the real account's owner.
fn substitute(vm: &mut Vm, call: &Call, address: Address) {
    let real = vm.account(address);
    for (owner, data) in [(TOKEN_2022, real.data.clone()), (program(), vec![0; real.data.len()])] {
        vm.put(FALSE, owner, data);
        vm.refuses(&swapped(call, address, FALSE), Fault::MISSING_ACCOUNT);
    }
    vm.svm.set_account(FALSE.0.into(), Default::default()).unwrap();

    let is_unlisted = |other| call.accounts.iter().all(|it| it.address != other);
    let mut alike = vm.owned().into_iter().filter(|it| it.1.data.first() == real.data.first());
    if let Some((other, _)) = alike.find(|it| is_unlisted(it.0)) {
        vm.refuses(&swapped(call, address, other), Fault::MISSING_ACCOUNT);
    }

    vm.put(address, TOKEN_2022, real.data.clone());
    // A payer's account is sought among those that the program owns.
    let is_payers = data::first(&real.data, data::Table::AccountId).is_some();
    vm.refuses(call, if is_payers { Fault::MISSING_ACCOUNT } else { Fault::WRONG_OWNER });
    vm.svm.set_account(address.0.into(), real).unwrap();
}

/// The accounts that a call lists in case they are needed, and that this step of the story does not
/// touch.
fn spare(vm: &Vm, name: &str) -> Vec<Address> {
    let is_unused = |seed: &Seed| vm.account(at(*seed)).data.is_empty();
    let later_hubs = (0..20).map(HubId).map(Seed::Hub).filter(is_unused).skip(1);
    let later_providers = (1..48).map(ProviderId).map(Seed::Provider);
    let other = match name.split(',').next().unwrap() {
        // Its owner may freeze a hub whatever its roots are.
        "`Freeze`" => Some(Seed::Roots(HubId(2))),
        // The old hub is read only to show that the old account does not exist.
        "`Redeposit`" | "`FinishMove`" => Some(Seed::Hub(HUB)),
        // The owner's `Settle` is free, so its carrier earns nothing.
        "`Settle`" => Some(Seed::Balance(PublicKey(wallet(0).0))),
        // A reserved or repeated receipt pays nothing.
        "`Reserve`" | "" => Some(Seed::Balance(key(PAYEES[0]))),
        _ => None,
    };
    later_hubs.chain(later_providers).chain(other).map(at).collect()
}

/// It tries every account of every kind of action.
#[test]
fn an_account_omitted_substituted_repeated_or_of_another_owner() {
    let mut attack = |vm: &mut Vm, name: &'static str, call: &Call| {
        let spare = spare(vm, name);
        for (place, &listed) in call.accounts.iter().enumerate() {
            let (mut twice, mut omitted, address) = (call.clone(), call.clone(), listed.address);
            twice.accounts.push(listed);
            vm.refuses(&twice, Fault::REPEATED_ACCOUNT);
            omitted.accounts.remove(place);
            match address {
                _ if spare.contains(&address) => {}
                _ if place == 0 => vm.refuses(&omitted, Fault::NOT_SIGNED),
                Address::SYSTEM_PROGRAM | Address::TOKEN_PROGRAM => {
                    vm.refuses(&omitted, Fault("MissingAccount"))
                }
                Address::INSTRUCTIONS_SYSVAR => vm.refuses(&omitted, Fault::MISSING_ACCOUNT),
                _ => {
                    vm.refuses(&omitted, Fault::MISSING_ACCOUNT);
                    substitute(vm, call, address);
                }
            }
        }
        honestly(vm, name, call)
    };
    Story::new(USUAL, &mut attack).all();
}

#[test]
fn lamports_sent_to_every_address_beforehand() {
    for lamports in [1, 1 << 30] {
        let mut prefund = |vm: &mut Vm, name: &'static str, call: &Call| {
            for listed in call.accounts.iter().filter(|it| it.is_writable) {
                vm.give_lamports(
                    listed.address,
                    vm.svm.minimum_balance_for_rent_exemption(0) + lamports,
                );
            }
            honestly(vm, name, call)
        };
        let mut vm = Vm::new();
        prefund(&mut vm, "Initialize", &Call::initialize(program(), wallet(0), setup()));
        prefund(&mut vm, "Fund", &fund(0, TOKENS, 7));
        assert_eq!(vm.tokens(at(Seed::Vault)), 7);
        Story::new(USUAL, &mut prefund).all();
    }
}

#[test]
fn overflow() {
    let mut ledger = Ledger::new(Setup {
        terms: Terms {
            fee: Amount::ZERO,
            registration_fee: Amount::ZERO,
            opening_pairs: 0,
            pair_price: Amount(1 << 33),
            ..setup().terms
        },
        ..setup()
    });
    let (all, mine) = (Amount::MAX, account(0, 0));
    ledger.vm.refuses(&fund(0, TOKENS, 0), Fault::BAD_FUNDING);
    ledger.vm.refuses(&Call::fund(program(), wallet(0), TOKENS, WEAK, all), Fault::BAD_FUNDING);
    ledger.fund(key(RICH), u64::MAX);
    ledger.vm.refuses(&fund(0, TOKENS, 1), TOO_FEW_TOKENS);
    let nothing = |needed| Err(Failure::InsufficientFunds { balance: Amount::ZERO, needed });
    assert_eq!(ledger.act(STRANGER, cash_out(TOKENS, u64::MAX)), nothing(all));
    ledger.act(RICH, Action::Transfer { to: key(RICH), amount: all }).unwrap();
    for validator in VALIDATORS {
        ledger
            .act(
                validator,
                Action::RegisterValidator { address: "a".into(), proof_address: "b".into() },
            )
            .unwrap();
    }
    ledger.act(ADMIN, Action::AdmitHub(admission(key(HUBS[0])))).unwrap();
    ledger.act(RICH, Action::OpenAccount { hub: HUB, signer: key(RICH), deposit: all }).unwrap();
    // The price would wrap to zero.
    assert_eq!(ledger.act(RICH, Action::BuyPairs { account: mine, pairs: 1 << 31 }), nothing(all));

    let leaves = Leaves { accounts: vec![[u64::MAX, 0, u64::MAX]], ..Leaves::default() };
    ledger.act(RICH, certified(leaves.root(ledger.book(), 0, 0))).unwrap();
    ledger.act(RICH, leaves.withdrawal(mine, 1)).unwrap();
    assert_eq!(
        ledger.act(RICH, Action::Deposit { account: mine, amount: Amount(1) }),
        Err(Failure::Overflow)
    );
    ledger.act(RICH, cash_out(TOKENS, u64::MAX)).unwrap();
    assert_eq!(ledger.vm.tokens(TOKENS), u64::MAX);
    ledger.audit();
}

#[test]
fn a_transaction_again_at_every_slot_while_its_mark_is_swept() {
    let mut ledger = funded();
    let transaction = ledger.sign(&KEYS[RICH], cash_out(TOKENS, 5));
    let call = ledger.call(&transaction);
    assert_eq!(ledger.execute(&call), Fate::Executed(Ok(Effect::CashedOut { amount: Amount(5) })));
    while ledger.now() <= transaction.body.expires {
        assert_eq!((ledger.sweep(wallet(0)), ledger.execute(&call)), (0, Fate::Repeated));
        ledger.pass(1);
    }
    assert_eq!(ledger.sweep(wallet(1)), 0, "the rent is another's");
    assert_eq!(
        (ledger.sweep(wallet(0)), ledger.execute(&call)),
        (1, Fate::Rejected(Rejection::Forgotten))
    );

    let mut elsewhere = Ledger::new(Setup { cluster: [8; 32], ..setup() });
    assert!(matches!(elsewhere.execute(&call), Fate::Rejected(Rejection::WrongLedger { .. })));
    ledger.audit();
}

#[test]
fn sweeping_a_pair_pays_no_receipt_twice_and_drops_no_reservation() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.until_the_freeze();
    let (present, reserve, settle) = (story.present(11), story.reserve(1, 31), story.settle());
    let (ledger, pair) = (&mut story.ledger, at(Seed::Pair(account(0, 0), PROVIDER)));
    while ledger.now() < ledger.book().freeze(HUB).unwrap().closes {
        ledger.act(RICH, present.clone()).unwrap();
        ledger.pass(SLOTS);
        ledger.sweep(wallet(0));
    }
    ledger.act(RICH, present).unwrap();
    ledger.act(PROVIDERS[0], reserve).unwrap();
    ledger.pass(1000 * SLOTS);
    for sender in [RICH, PAYER] {
        ledger.sweep(wallet(0));
        assert_ne!(ledger.vm.account(pair), Default::default());
        ledger.act(sender, settle.clone()).unwrap();
    }
    ledger.sweep(wallet(0));
    assert_eq!(ledger.vm.account(pair), Default::default());
    ledger.act(PAYER, settle).unwrap();
    assert_eq!(ledger.book().recovered(HUB, PROVIDER), Amount(30));
    ledger.audit();
}

declare_process_instruction!(Caller, 1, |context| {
    context.native_invoke_signed(instruction(&fund(0, TOKENS, 1)), &[])
});

/// Either would hide the instruction or its report from mirrors, which would then stop for good.
#[test]
fn a_call_from_another_program_or_before_another_instruction() {
    let (mut ledger, call) = (funded(), fund(0, TOKENS, 1));
    let refused = ledger.vm.send_all(&[call.clone(), Call::sweep(program(), wallet(0), &[])]);
    assert!(refused.unwrap_err().says(Fault::NOT_LAST.0));

    ledger.vm.svm.add_builtin(FALSE.0.into(), Caller::register);
    let mut through = Call { program: FALSE, ..call };
    through.accounts.push(AccountMeta { address: program(), is_signer: false, is_writable: false });
    ledger.vm.refuses(&through, Fault::NOT_LAST);
    ledger.audit();
}

fn set_frozen(vm: &mut Vm, address: Address, is_frozen: bool) {
    let mut data = vm.account(address).data;
    data[108] = 1 + u8::from(is_frozen);
    vm.put(address, Address::TOKEN_PROGRAM, data);
}

#[test]
fn cashing_out_to_a_frozen_closed_or_reopened_token_account() {
    let mut ledger = funded();
    let (call, real) = (ledger.call_for(RICH, cash_out(TOKENS, 5)), ledger.vm.account(TOKENS));
    let to_own = [Seed::Head, Seed::Balance(key(RICH))].map(at).into_iter().chain([wallet(0)]);
    for to in to_own {
        let call = ledger.call_for(RICH, cash_out(to, 5));
        ledger.vm.refuses(&call, Fault::WRONG_OWNER);
    }
    let to_mint = ledger.call_for(RICH, cash_out(MINT, 5));
    let vm = &mut ledger.vm;
    vm.refuses(&to_mint, Fault("InvalidAccountData"));
    set_frozen(vm, TOKENS, true);
    vm.refuses(&call, FROZEN);
    vm.refuses(&fund(0, TOKENS, 5), FROZEN);
    vm.svm.set_account(TOKENS.0.into(), Default::default()).unwrap();
    vm.refuses(&call, Fault::WRONG_OWNER);
    vm.add_tokens(TOKENS, FALSE_MINT, wallet(1), 0);
    vm.refuses(&call, OTHER_MINT);

    vm.svm.set_account(TOKENS.0.into(), real).unwrap();
    ledger.audit();
    assert_eq!(ledger.execute(&call), Fate::Executed(Ok(Effect::CashedOut { amount: Amount(5) })));
    ledger.audit();
}

#[test]
fn a_frozen_vault_holds_up_no_exit() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.before_the_roots();
    set_frozen(&mut story.ledger.vm, at(Seed::Vault), true);
    story.roots();
    story.exits();
    let ledger = &mut story.ledger;
    let call = ledger.call_for(PAYER, cash_out(TOKENS, 5));
    ledger.vm.refuses(&call, FROZEN);
    ledger.vm.refuses(&fund(0, TOKENS, 5), FROZEN);
    set_frozen(&mut ledger.vm, at(Seed::Vault), false);
    assert!(matches!(ledger.execute(&call), Fate::Executed(Ok(_))));
    ledger.audit();
}

#[test]
fn in_every_slot_either_receipts_or_refunds_are_paid() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.until_the_freeze();
    let closes = story.ledger.book().freeze(HUB).unwrap().closes;
    story.ledger.pass((closes.0 - story.ledger.now().0) * SLOTS);
    for slot in 0..2 * SLOTS {
        let answers =
            [story.present(2 + slot), story.refund()].map(|it| story.ledger.act(RICH, it));
        assert_eq!(answers.map(|it| it.is_ok()), [slot < SLOTS, slot >= SLOTS]);
        story.ledger.pass(1);
    }
    assert_eq!(story.ledger.book().recovered(HUB, PROVIDER), Amount(SLOTS));
    story.ledger.audit();
}

fn send_lamports(to: Address, lamports: u64) -> Call {
    let listed = |address, is_signer| AccountMeta { address, is_signer, is_writable: true };
    let accounts = vec![listed(wallet(0), true), listed(to, false)];
    Call { program: Address::SYSTEM_PROGRAM, accounts, data: encode(&(2_u32, lamports)) }
}

/// An account that has lamports at the end of its transaction is not deleted.
#[test]
fn a_mark_that_is_swept_and_revived_in_one_transaction() {
    let mut ledger = funded();
    let transaction = ledger.sign(&KEYS[RICH], cash_out(TOKENS, 5));
    let (call, mark) = (ledger.call(&transaction), at(Seed::Mark(transaction.id())));
    ledger.execute(&call);
    let calls = [
        send_lamports(wallet(1), 1),
        Call::sweep(program(), wallet(0), &[mark]),
        send_lamports(mark, 1 << 30),
        call,
    ];
    assert!(ledger.vm.send_all(&calls).unwrap_err().says(Fault::EXECUTED.0));
    ledger.pass(6 * SLOTS);
    let forgotten = format!("Custom({})", Fault::code(&Rejection::Forgotten));
    assert!(ledger.vm.send_all(&calls).unwrap_err().says(&forgotten));
    ledger.vm.send_all(&calls[..3]).unwrap();
    assert!(ledger.vm.owned().iter().all(|it| it.0 != mark));
    assert!(ledger.vm.send(&calls[3]).unwrap_err().says(&forgotten));
    ledger.audit();
}

#[test]
fn a_second_deployment_with_the_same_admin_terms_and_mint() {
    let (mut ledger, second) = (funded(), wallet(1));
    let transaction = ledger.sign(&KEYS[RICH], cash_out(TOKENS, 5));
    let (ours, book) = (ledger.call(&transaction), ledger.book().clone());
    let vm = &mut ledger.vm;
    vm.deploy(second);
    let initialize = Call::initialize(second, wallet(0), setup());
    vm.refuses(&swapped(&initialize, second, program()), Fault::MISSING_ACCOUNT);
    vm.send(&initialize).unwrap();
    let wrong_ledger = Fault::code(&Rejection::WrongLedger { this: book.ledger() });
    let replayed = vm.send(&Call::execute(second, wallet(0), &book, &transaction));
    assert!(replayed.unwrap_err().says(&format!("Custom({wrong_ledger})")));
    vm.refuses(&Call { program: second, ..ours.clone() }, Fault::MISSING_ACCOUNT);
    for seed in [Seed::Head, Seed::Vault] {
        for call in [&ours, &fund(0, TOKENS, 5)] {
            vm.refuses(&swapped(call, at(seed), seed.address(&second)), Fault::MISSING_ACCOUNT);
        }
    }
    ledger.audit();
}

/// An account without its rent would be deleted, and a deleted mark allows a replay.
#[test]
fn a_carrier_that_cannot_pay_the_rent() {
    let mut ledger = funded();
    ledger.carrier = wallet(1);
    let call = ledger.call_for(RICH, cash_out(TOKENS, 5));
    ledger.vm.put(wallet(1), Address::SYSTEM_PROGRAM, Vec::new());
    ledger.vm.give_lamports(wallet(1), 10_000);
    ledger.vm.refuses(&call, Fault("insufficient lamports"));
    ledger.audit();
    ledger.vm.give_lamports(wallet(1), 1 << 30);
    assert!(matches!(ledger.execute(&call), Fate::Executed(Ok(_))));
    ledger.audit();
}
