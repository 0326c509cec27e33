//! The promises that a model can break, and the breadth-first search that looks for a way to.

use std::{fmt, hash::Hash};

use stateright::{Checker, Model, Property};

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    OtherHubsMoneyPaidOut,
    ValidatorStoresTooManyPairs,
    NobodyCanFreeze,
    NobodyServesProofs,
    PoolNeverEmpties,
    PayerLosesMoreThanSigned,
    WithdrawalPutOffForEver,
    PayerCannotLeaveDuringNotice,
    RootedEarningsUnpaid,
    ProviderLosesMoreThanCap,
    FloatMakesOrLosesMoney,
    AccountGetsBackMoreThanItPaid,
    CreditCannotGoBack,
    RefundsPassTheCeiling,
    /// This and the next six are promised only for an honest hub.
    ReceiptUnpaid,
    PayoutIsNotExact,
    ReceiptsExceedDeposit,
    PairWasNotBought,
    HonestRootRefused,
    HonestHubCanBeFrozen,
    HonestHubLosesLease,
    LeadershipNeverSettles,
    LeaderDeposedNeedlessly,
    LeaderBlocksRoots,
    SteadyProviderStopped,
    LiarRaisesCap,
    CreditSpentTwice,
    CreditIsNotExact,
    SoundStoreRefused,
}

pub(crate) fn require(condition: bool, otherwise: Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(otherwise) }
}

/// A model whose promises must hold in every state.
pub trait Promises: Model {
    fn check(&self, state: &Self::State) -> Result<(), Violation>;
}

const PROPERTY: &str = "every promise holds";

/// What each model returns from [`Model::properties`].
pub(crate) fn properties<M: Promises>() -> Vec<Property<M>> {
    vec![Property::always(PROPERTY, |model: &M, state| model.check(state).is_ok())]
}

/// A shortest way to break a promise.
#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}, after {} steps", self.violation, self.steps.len())?;
        self.steps.iter().try_for_each(|step| writeln!(f, "    {step}"))
    }
}

/// Visits every state of the model, and returns how many there are or the first counterexample.
///
/// The search uses one thread, so that it finds the same counterexample every time.
pub fn search<M>(model: M) -> Result<usize, Counterexample>
where
    M: Promises + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq + fmt::Debug,
{
    let checker = model.checker().spawn_bfs().join();
    let Some(path) = checker.discovery(PROPERTY) else {
        return Ok(checker.unique_state_count());
    };
    let violation = checker.model().check(path.last_state()).expect_err("the search stopped here");
    let steps = path.into_actions().iter().map(|action| format!("{action:?}")).collect();
    Err(Counterexample { violation, steps })
}
