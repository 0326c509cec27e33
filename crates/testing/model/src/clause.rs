//! The sentences of the rules, each as a switch.

macro_rules! clauses {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// One sentence of the rules, without which some promise can be broken.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Clause { $($(#[$doc])* $name,)* }

        impl Clause {
            pub const ALL: &[Clause] = &[$(Clause::$name,)*];
        }
    };
}

clauses! {
    /// S1. A replacement takes effect only with a root that a quorum of the new set has signed.
    ReplacementNeedsRoot,
    /// S1. A validator approves a replacement only at its own operator's command.
    OperatorsApprove,
    /// S1. An approval of a replacement expires.
    ApprovalExpires,
    /// S1. The notice of a replacement is twice `silence`, and not once.
    NoticeOutlastsSilence,
    /// S1. A new validator's key differs from the keys that the hub already has.
    NewKeyIsDistinct,
    /// S1. A former validator's signature does not count.
    FormerKeysDoNotCount,
    /// S1. Only a validator's own key can change its address.
    ValidatorSetsOwnAddress,
    /// S2. A validator signs only at the hot key's request.
    HotKeyAsks,
    /// S2. A validator signs only one root for each epoch.
    OneRootPerEpoch,
    /// S2. A validator signs that same root as often as it is asked.
    SignsAgain,
    /// S2. A validator syncs its store before it signs.
    SyncsFirst,
    /// S2. The root continues the one whose leaves the validator holds.
    RootContinues,
    /// S2. `seen` is a block that the validator has read.
    SeenWasRead,
    /// S2. Every pair that rose carries its payer's voucher.
    PairHasVoucher,
    /// S2. That voucher is for at least the pair's total, and need not be for exactly that.
    VoucherIsAtLeast,
    /// S2. No leaf falls or vanishes.
    NoLeafFalls,
    /// S2. Every pair's account exists at `seen`.
    AccountExists,
    /// S2. Every pair's provider exists.
    ProviderExists,
    /// S2. A validator holds each hub to that hub's limit on pairs.
    ValidatorLimitsPairs,
    /// S2. `deposited` is the ledger's figure at `seen`.
    DepositedMatches,
    /// S2. `spent` is the sum of the account's pairs.
    SpentIsSum,
    /// S2. `spent + released <= deposited`.
    NoOverdraft,
    /// S2. `released` is at least what the account's requests release with the new `spent`.
    RequestsAreReleased,
    /// S2. That replay starts at the last root's `seen`, and not at the block where it landed.
    ReplayStartsAtSeen,
    /// S2. A validator keeps the leaves of the next root, if it signed that.
    KeepsSignedRoot,
    /// S2. A validator keeps the leaves of the ledger's newest root after it signs the next.
    KeepsNewestRoot,
    /// S2. A validator refills at once, even for a frozen hub that asks for nothing.
    RefillsUnasked,
    /// S2. A running hub can refill a validator.
    RefillsFromHub,
    /// S2. A lost store counts as a fault until the next root or the freeze.
    FaultLastsAnEpoch,
    /// S3. The ledger requires the hot key's signature on a root.
    LedgerNeedsHotKey,
    /// S3. The ledger requires a quorum's signatures on a root.
    LedgerNeedsQuorum,
    /// S4. A leader that cannot post a root gives way.
    LeaderGivesWay,
    /// S4. It gives way only to a replica that is no worse at anything that matters more.
    SuccessorIsBetter,
    /// S4. What validators answer plays no part in choosing the leader.
    ValidatorsDoNotDepose,
    /// S5. A provider takes no voucher that would pass its cap.
    CapCountsNextVoucher,
    /// S5. Only a root that is on the ledger lowers a provider's exposure.
    OnlyLandedRootsCount,
    /// S5. One count of exposure covers all of a provider's instances.
    InstancesShareCount,
    /// S5. A receipt proves fraud only against a root of its epoch or later.
    FraudNeedsEpoch,
    /// S5. The default cap grows with the provider's traffic.
    CapGrows,
    /// S5. The default cap is computed from what the provider took, and not from what roots say.
    CapUsesTakings,
    /// S5. The default cap's window is timed by the provider's clock, and not by the hub's dates.
    CapUsesOwnClock,
    /// S6. Anyone can freeze a silent hub, even one that never posted a root.
    SilenceFreezes,
    /// S6. Silence counts from the root's `seen`, and not from the block where it landed.
    SilenceStartsAtSeen,
    /// S6. Silence counts from the hub's admission, if that is later.
    SilenceStartsAtAdmission,
    /// S6. A frozen hub takes no root.
    NoRootWhenFrozen,
    /// S6. A frozen hub pays refunds, and no withdrawals.
    NoWithdrawalWhenFrozen,
    /// S6. Validators stay until the pool is empty.
    ValidatorsStay,
    /// S7. A hub gives no receipts without a lease (R14).
    ReceiptsNeedLease,
    /// S7. The window for presenting receipts is at least as long as the lease.
    WindowOutlastsLease,
    /// S7. The lease exceeds twice the time from a seal until the hub reads its root.
    LeaseExceedsTwoDelays,
    /// S8. The hub holds each account to its allowance of pairs.
    HubEnforcesAllowance,
    /// S8. An allowance reserves nothing, so the hub also enforces its own limit on pairs.
    HubLimitsPairs,
    /// S8. The fee for pairs stays out of the pool.
    PairFeeAvoidsPool,
    /// S9. What a payout leaves in the float is not also paid to the payee.
    PayeeGetsTheRest,
    /// S9. No account gets back more than it has paid the provider.
    RefundNeedsPayment,
    /// S9. That count covers all of the provider's stores.
    RefundsCountOverStores,
    /// S9. What a presented receipt has paid counts, although no root holds it.
    PresentedReceiptsCount,
    /// S9. Each day's refunds stay under a ceiling.
    RefundsHaveCeiling,
    /// S9. Only the payee sets that ceiling.
    OnlyPayeeSetsCeiling,
    /// S10. The ledger checks a root's place in the chain.
    LedgerChecksChain,
    /// R9. A hub pays only out of its own pool.
    PoolPerHub,
    /// R12. A receipt is presented with its voucher.
    PresentNeedsVoucher,
    /// R12. A presented receipt is paid only from what is left of its own account.
    PresentUsesOwnAccount,
    /// R12. Refunds wait until the window for presenting has closed.
    RefundsWait,
    /// R12. An account is not refunded while a receipt of it is reserved.
    ReservationsHoldRefunds,
}

/// The rules under test: all of them, or all but one clause.
#[derive(Clone, Copy, Debug)]
pub enum Rules {
    All,
    Without(Clause),
}

impl Rules {
    pub fn has(self, clause: Clause) -> bool {
        !matches!(self, Self::Without(removed) if removed == clause)
    }

    /// Whether a check passes. A check always passes if its clause has been removed.
    pub fn passes(self, clause: Clause, condition: bool) -> bool {
        condition || !self.has(clause)
    }
}
