//! LiteSVM with the program and a mint.

use std::{env, sync::LazyLock};

use litesvm::LiteSVM;
use meterline_protocol::encode;
use meterline_solana_layout::{Address, Call, Fault, HEAP_BYTES, Report};
use solana_account::Account;
use solana_instruction::{AccountMeta, Instruction};
use solana_keypair::Keypair;
use solana_message::{VersionedMessage, v1};
use solana_signer::Signer;
use solana_transaction::versioned::VersionedTransaction;

/// The last is the key of the program's address. The others have SOL.
static KEYS: LazyLock<[Keypair; 4]> =
    LazyLock::new(|| [200, 201, 202, 203].map(|n| Keypair::new_from_array([n; 32])));

pub const MINT: Address = Address([1; 32]);
/// The token account of `wallet(0)`. It starts with all the 2^64 - 1 tokens that a mint can have.
pub const TOKENS: Address = Address([2; 32]);

pub fn wallet(n: usize) -> Address {
    Address(KEYS[n].pubkey().to_bytes())
}

pub fn program() -> Address {
    wallet(3)
}

pub struct Vm {
    pub svm: LiteSVM,
    pub slot: u64,
    pub heap_bytes: u32,
}

#[derive(Debug)]
pub struct Done {
    pub report: Option<Report>,
    pub units: u64,
}

/// The error and the logs of a transaction that failed.
#[derive(Debug)]
pub struct Refused(pub String);

impl Refused {
    pub fn says(&self, text: &str) -> bool {
        self.0.contains(text)
    }
}

impl Vm {
    pub fn new() -> Self {
        let mut vm = Self {
            svm: LiteSVM::new().with_transaction_history(0),
            slot: 0,
            heap_bytes: HEAP_BYTES,
        };
        vm.slot = vm.svm.get_sysvar::<solana_clock::Clock>().slot;
        vm.deploy(program());
        (0..3).for_each(|n| vm.give_lamports(wallet(n), 1 << 44));
        vm.add_mint(MINT, Address::TOKEN_PROGRAM);
        vm.add_tokens(TOKENS, MINT, wallet(0), u64::MAX);
        vm
    }

    pub fn deploy(&mut self, address: Address) {
        let file = env::var("METERLINE_SO").expect("run this by tests/solana/run");
        self.svm.add_program_from_file(address.0, file).unwrap();
    }

    pub fn pass(&mut self, slots: u64) {
        self.slot += slots;
        self.svm.warp_to_slot(self.slot);
    }

    /// Sends one transaction. The first signer pays for it, or else `wallet(2)`.
    pub fn send_all(&mut self, calls: &[Call]) -> Result<Done, Refused> {
        let instructions = Vec::from_iter(calls.iter().map(instruction));
        let first = calls[0].accounts.first().filter(|it| it.is_signer && it.address != program());
        let payer = first.map_or(wallet(2), |it| it.address).0.into();
        let config = v1::TransactionConfig::empty()
            .with_priority_fee(0)
            .with_compute_unit_limit(1_400_000)
            .with_loaded_accounts_data_size_limit(64 << 20)
            .with_heap_size(self.heap_bytes);
        let recent = self.svm.latest_blockhash();
        let message = v1::Message::try_compile_with_config(&payer, &instructions, recent, config);
        let message = VersionedMessage::V1(message.unwrap());
        let signing =
            &message.static_account_keys()[..message.header().num_required_signatures.into()];
        let signers = Vec::from_iter(KEYS.iter().filter(|key| signing.contains(&key.pubkey())));
        if let ([call], Some(_)) = (calls, first) {
            // LiteSVM takes a transaction of any size.
            let bytes = message.serialize().len() + 64 * signers.len();
            assert!(call.fits() && bytes <= call.transaction_bytes(), "{bytes} bytes");
        }
        let transaction = VersionedTransaction::try_new(message, &signers).unwrap();
        let done = self.svm.send_transaction(transaction);
        let done =
            done.map_err(|failed| Refused(format!("{:?} {:#?}", failed.err, failed.meta.logs)))?;
        let report = borsh::from_slice(&done.return_data.data).ok();
        Ok(Done { report, units: done.compute_units_consumed })
    }

    pub fn send(&mut self, call: &Call) -> Result<Done, Refused> {
        self.send_all(std::slice::from_ref(call))
    }

    /// The call must fail, and for this reason.
    #[track_caller]
    pub fn refuses(&mut self, call: &Call, Fault(reason): Fault) {
        let refused = self.send(call).expect_err(reason);
        assert!(refused.says(reason), "expected `{reason}`: {}", refused.0);
    }

    pub fn account(&self, address: Address) -> Account {
        self.svm.get_account(&address.0.into()).unwrap_or_default()
    }

    /// The program's accounts, by address.
    pub fn owned(&self) -> Vec<(Address, Account)> {
        let all = self.svm.get_program_accounts(&program().0.into());
        let mut all = Vec::from_iter(all.into_iter().map(|(at, it)| (Address(at.to_bytes()), it)));
        all.sort_by_key(|account| account.0);
        all
    }

    pub fn put(&mut self, address: Address, owner: Address, data: Vec<u8>) {
        let lamports = self.svm.minimum_balance_for_rent_exemption(data.len());
        let account = Account { lamports, data, owner: owner.0.into(), ..Account::default() };
        self.svm.set_account(address.0.into(), account).unwrap();
    }

    pub fn give_lamports(&mut self, address: Address, lamports: u64) {
        let mut account = self.account(address);
        account.lamports += lamports;
        self.svm.set_account(address.0.into(), account).unwrap();
    }

    pub fn add_mint(&mut self, address: Address, token_program: Address) {
        self.put(address, token_program, encode(&([0u8; 36], u64::MAX, 6u8, true, [0u8; 36])));
    }

    pub fn add_tokens(&mut self, address: Address, mint: Address, owner: Address, amount: u64) {
        let data = encode(&(mint, owner, amount, [0u8; 36], 1u8, [0u8; 56]));
        self.put(address, Address::TOKEN_PROGRAM, data);
    }

    pub fn tokens(&self, address: Address) -> u64 {
        u64::from_le_bytes(*self.account(address).data[64..].first_chunk().unwrap())
    }
}

pub fn instruction(call: &Call) -> Instruction {
    let metas = call.accounts.iter().map(|it| AccountMeta {
        pubkey: it.address.0.into(),
        is_signer: it.is_signer,
        is_writable: it.is_writable,
    });
    Instruction::new_with_bytes(call.program.0.into(), &call.data, metas.collect())
}
