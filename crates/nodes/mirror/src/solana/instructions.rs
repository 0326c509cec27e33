//! The instructions and accounts of Solana's own programs: the system, the loader and SPL Token.

use borsh::BorshSerialize;
use meterline_protocol::{Amount, encode};
use meterline_solana_layout::AccountMeta;

use super::{Account, Address, Call};

pub const LOADER: Address = Address::known("BPFLoaderUpgradeab1e11111111111111111111111");
const ASSOCIATED_TOKEN: Address = Address::known("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL");
const RENT_SYSVAR: Address = Address::known("SysvarRent111111111111111111111111111111111");
const CLOCK_SYSVAR: Address = Address::known("SysvarC1ock11111111111111111111111111111111");
const SYSTEM: Address = Address::SYSTEM_PROGRAM;
const TOKEN: Address = Address::TOKEN_PROGRAM;

/// The sizes of a buffer without its code, of a program's own account, and of a mint.
pub const BUFFER_BYTES: usize = 37;
pub const PROGRAM_BYTES: usize = 36;
pub const MINT_BYTES: usize = 82;
const TOKEN_ACCOUNT_BYTES: usize = 165;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenAccount {
    /// Who can spend from it. An associated account can be handed to another.
    pub authority: Address,
    pub amount: Amount,
    /// It is neither frozen nor still to be initialized.
    pub is_usable: bool,
}

impl TokenAccount {
    pub(super) fn read(Account { owner, data, .. }: Account) -> Option<Self> {
        if owner != TOKEN || data.len() != TOKEN_ACCOUNT_BYTES {
            return None;
        }
        let (authority, amount) = borsh::from_slice(&data[32..72]).ok()?;
        Some(Self { authority, amount, is_usable: data[108] == 1 })
    }
}

/// A wallet's associated token account, which is where other programs look for its tokens.
pub fn token_account_of(wallet: Address, mint: Address) -> Address {
    ASSOCIATED_TOKEN.derive(&encode(&[wallet, TOKEN, mint])).0
}

pub fn create(payer: Address, new: Address, lamports: u64, bytes: usize, owner: Address) -> Call {
    call(SYSTEM, [signs(payer), signs(new)], (0_u32, lamports, bytes as u64, owner))
}

pub fn transfer(from: Address, to: Address, lamports: u64) -> Call {
    call(SYSTEM, [signs(from), writes(to)], (2_u32, lamports))
}

pub fn initialize_buffer(buffer: Address, authority: Address) -> Call {
    call(LOADER, [writes(buffer), reads(authority)], 0_u32)
}

pub fn write_buffer(buffer: Address, authority: Address, offset: usize, code: &[u8]) -> Call {
    let fields = (1_u32, offset as u32, code.len() as u64);
    let mut call = call(LOADER, [writes(buffer), signs(authority)], fields);
    call.data.extend(code);
    call
}

/// `payer` is the buffer's authority, and becomes the one who may upgrade the program.
pub fn deploy(payer: Address, program: Address, buffer: Address, bytes: usize) -> Call {
    let written = [LOADER.derive(&program.0).0, program, buffer].map(writes);
    let read = [RENT_SYSVAR, CLOCK_SYSVAR, SYSTEM].map(reads);
    let accounts = [signs(payer)].into_iter().chain(written).chain(read).chain([signs(payer)]);
    call(LOADER, accounts, (2_u32, bytes as u64))
}

/// A token of six decimals, as USDC has, which nobody can freeze.
pub fn initialize_mint(mint: Address, authority: Address) -> Call {
    call(TOKEN, [writes(mint)], (20_u8, 6_u8, authority, None::<Address>))
}

pub fn mint_to(mint: Address, authority: Address, to: Address, amount: Amount) -> Call {
    call(TOKEN, [writes(mint), writes(to), signs(authority)], (7_u8, amount))
}

/// It does nothing if `wallet` has its token account already.
pub fn open_token_account(payer: Address, wallet: Address, mint: Address) -> Call {
    let written = [signs(payer), writes(token_account_of(wallet, mint))];
    let read = [wallet, mint, SYSTEM, TOKEN].map(reads);
    call(ASSOCIATED_TOKEN, written.into_iter().chain(read), 1_u8)
}

fn call(
    program: Address,
    accounts: impl IntoIterator<Item = AccountMeta>,
    fields: impl BorshSerialize,
) -> Call {
    Call { program, accounts: Vec::from_iter(accounts), data: encode(&fields) }
}

fn signs(address: Address) -> AccountMeta {
    AccountMeta { is_signer: true, ..writes(address) }
}

fn writes(address: Address) -> AccountMeta {
    AccountMeta { is_writable: true, ..reads(address) }
}

fn reads(address: Address) -> AccountMeta {
    AccountMeta { address, is_signer: false, is_writable: false }
}
