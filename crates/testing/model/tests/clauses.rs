//! Removing any one clause lets a promise be broken. That shows that the rules need the clause,
//! and that the search is able to fail. Run with `--nocapture` to see a shortest trace for each.

use meterline_model::{
    Clause, Counterexample, Rules, Violation,
    cap::{Behaviour, DefaultCap},
    handover::Handover,
    search,
    settlement::{Scenario, scenario},
};
use rayon::prelude::*;

#[derive(Clone, Copy, Debug)]
enum Model {
    Settlement(&'static str),
    Leadership,
    Cap(Behaviour),
}

/// Each row is a clause, a model that needs it, and the first promise that breaks without it.
#[rustfmt::skip]
const TABLE: &[(Clause, Model, Violation)] = {
    use {Clause::*, Model::*, Violation::*};
    &[
        (ReplacementNeedsRoot, Settlement("thief and a replacement"), NobodyServesProofs),
        (ReplacementNeedsRoot, Settlement("replacement"), NobodyServesProofs),
        (OperatorsApprove, Settlement("thief and a replacement"), NobodyServesProofs),
        (ApprovalExpires, Settlement("thief and a replacement"), NobodyServesProofs),
        (NoticeOutlastsSilence, Settlement("thief and the notice"), PayerCannotLeaveDuringNotice),
        (NewKeyIsDistinct, Settlement("replacement"), NobodyServesProofs),
        (FormerKeysDoNotCount, Settlement("thief and a replacement"), NobodyServesProofs),
        (ValidatorSetsOwnAddress, Settlement("slow hub"), NobodyServesProofs),
        (HotKeyAsks, Settlement("new hub"), HonestRootRefused),
        (OneRootPerEpoch, Settlement("thief and two liars"), NobodyServesProofs),
        (SignsAgain, Settlement("lost stores and a liar"), HonestRootRefused),
        (SyncsFirst, Settlement("thief and two liars"), NobodyServesProofs),
        (RootContinues, Settlement("thief and two liars"), ProviderLosesMoreThanCap),
        (SeenWasRead, Settlement("thief and time"), WithdrawalPutOffForEver),
        (PairHasVoucher, Settlement("thief and two roots"), PayerLosesMoreThanSigned),
        (VoucherIsAtLeast, Settlement("busy pair"), HonestRootRefused),
        (NoLeafFalls, Settlement("thief and two roots"), RootedEarningsUnpaid),
        (AccountExists, Settlement("thief and payouts"), RootedEarningsUnpaid),
        (ProviderExists, Settlement("thief and an unknown provider"), PoolNeverEmpties),
        (ValidatorLimitsPairs, Settlement("thief and the cap"), ValidatorStoresTooManyPairs),
        (DepositedMatches, Settlement("thief and two roots"), RootedEarningsUnpaid),
        (SpentIsSum, Settlement("thief and two roots"), PoolNeverEmpties),
        (NoOverdraft, Settlement("thief and two roots"), RootedEarningsUnpaid),
        (RequestsAreReleased, Settlement("thief and time"), WithdrawalPutOffForEver),
        (ReplayStartsAtSeen, Settlement("withdrawals"), HonestRootRefused),
        (KeepsSignedRoot, Settlement("thief and two liars"), NobodyServesProofs),
        (KeepsNewestRoot, Settlement("thief and two liars"), NobodyServesProofs),
        (RefillsUnasked, Settlement("one lost store at a time"), NobodyServesProofs),
        (RefillsFromHub, Settlement("three liars"), NobodyServesProofs),
        (FaultLastsAnEpoch, Settlement("thief and one lost store at a time"), NobodyServesProofs),
        (LedgerNeedsHotKey, Settlement("three liars"), NobodyServesProofs),
        (LedgerNeedsQuorum, Settlement("thief and two liars"), NobodyServesProofs),
        (LeaderGivesWay, Leadership, LeaderBlocksRoots),
        (SuccessorIsBetter, Leadership, LeadershipNeverSettles),
        (ValidatorsDoNotDepose, Leadership, LeaderDeposedNeedlessly),
        (CapCountsNextVoucher, Settlement("thief and the cap"), ProviderLosesMoreThanCap),
        (OnlyLandedRootsCount, Settlement("thief and two liars"), ProviderLosesMoreThanCap),
        (InstancesShareCount, Settlement("thief and the cap"), ProviderLosesMoreThanCap),
        (FraudNeedsEpoch, Settlement("new hub"), HonestHubCanBeFrozen),
        (CapGrows, Cap(Behaviour::Honest), SteadyProviderStopped),
        (CapUsesTakings, Cap(Behaviour::Honest), SteadyProviderStopped),
        (CapUsesTakings, Cap(Behaviour::Withholds), LiarRaisesCap),
        (CapUsesTakings, Cap(Behaviour::GivesGifts), LiarRaisesCap),
        (CapUsesOwnClock, Cap(Behaviour::Backdates), LiarRaisesCap),
        (CapUsesTakings, Cap(Behaviour::BuysCredit), LiarRaisesCap),
        (SilenceFreezes, Settlement("new hub"), NobodyCanFreeze),
        (SilenceStartsAtSeen, Settlement("thief and time"), WithdrawalPutOffForEver),
        (SilenceStartsAtAdmission, Settlement("new hub"), HonestHubCanBeFrozen),
        (NoRootWhenFrozen, Settlement("thief and two roots"), PayerLosesMoreThanSigned),
        (NoWithdrawalWhenFrozen, Settlement("thief and payouts"), RootedEarningsUnpaid),
        (ValidatorsStay, Settlement("slow hub"), NobodyServesProofs),
        (ReceiptsNeedLease, Settlement("slow hub"), ReceiptUnpaid),
        (WindowOutlastsLease, Settlement("slow hub"), ReceiptUnpaid),
        (LeaseExceedsTwoDelays, Settlement("prompt hub"), HonestHubLosesLease),
        (HubEnforcesAllowance, Settlement("buying pairs"), PairWasNotBought),
        (HubLimitsPairs, Settlement("buying pairs"), HonestRootRefused),
        (PairFeeAvoidsPool, Settlement("buying pairs"), PoolNeverEmpties),
        (PayeeGetsTheRest, Settlement("float"), FloatMakesOrLosesMoney),
        (RefundNeedsPayment, Settlement("float"), AccountGetsBackMoreThanItPaid),
        (RefundsCountOverStores, Settlement("float"), AccountGetsBackMoreThanItPaid),
        (PresentedReceiptsCount, Settlement("float"), CreditCannotGoBack),
        (RefundsHaveCeiling, Settlement("float"), RefundsPassTheCeiling),
        (OnlyPayeeSetsCeiling, Settlement("float"), RefundsPassTheCeiling),
        (LedgerChecksChain, Settlement("thief and two liars"), NobodyServesProofs),
        (PoolPerHub, Settlement("thief and three liars"), OtherHubsMoneyPaidOut),
        (PresentNeedsVoucher, Settlement("thief and payouts"), PayerLosesMoreThanSigned),
        (PresentUsesOwnAccount, Settlement("thief and two roots"), PayerLosesMoreThanSigned),
        (RefundsWait, Settlement("slow hub"), ReceiptUnpaid),
        (ReservationsHoldRefunds, Settlement("reservations"), ReceiptUnpaid),
    ]
};

fn search_without(clause: Clause, model: Model) -> Result<usize, Counterexample> {
    let rules = Rules::Without(clause);
    match model {
        Model::Settlement(name) => search(Scenario { rules, ..scenario::named(name) }),
        Model::Leadership => search(Handover { rules }),
        Model::Cap(hub) => search(DefaultCap { rules, hub }),
    }
}

#[test]
fn removing_any_clause_breaks_a_promise() {
    let surprise = |&(clause, model, expected): &(Clause, Model, Violation)| {
        let outcome = search_without(clause, model);
        if let Err(counterexample) = &outcome {
            println!("Without {clause:?}, in {model:?}: {counterexample}");
        }
        let outcome = outcome.map_err(|counterexample| counterexample.violation);
        (outcome != Err(expected))
            .then(|| format!("without {clause:?}, {model:?} gave {outcome:?}"))
    };
    let surprises: Vec<String> = TABLE.par_iter().with_max_len(1).filter_map(surprise).collect();
    assert!(surprises.is_empty(), "{surprises:#?}");
}

#[test]
fn the_table_has_every_clause() {
    for clause in Clause::ALL {
        assert!(TABLE.iter().any(|row| row.0 == *clause), "{clause:?} has no row");
    }
}
