// `client.mjs COMMAND KEY_FILE [MINT [ADDRESS]]` uses the local node with Solana's own library, and none of our code.

import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

import * as kit from "@solana/kit";

const TOKEN = "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA";
const ASSOCIATED_TOKEN = "ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL";

const [command, file, mint, other] = process.argv.slice(2);
const { METERLINE_RPC, METERLINE_PROGRAM } = process.env;
const rpc = kit.createSolanaRpc(METERLINE_RPC);
const text = readFileSync(file, "utf8").trim();
const key = text.startsWith("[")
  ? await kit.createKeyPairSignerFromBytes(Uint8Array.from(JSON.parse(text)))
  : await kit.createKeyPairSignerFromPrivateKeyBytes(Buffer.from(text, "hex"));

/** A seed is a tag or an address. */
async function derive(programAddress, ...parts) {
  const seeds = parts.map((it) => (typeof it === "number" ? Uint8Array.of(it) : kit.getAddressEncoder().encode(it)));
  return (await kit.getProgramDerivedAddress({ programAddress, seeds }))[0];
}

const value = async (request) => (await request.send()).value;
const tokens = async (account) => (await value(rpc.getTokenAccountBalance(account))).amount;
const tokenAccount = () => derive(ASSOCIATED_TOKEN, key.address, TOKEN, mint);

const commands = {
  lamports: () => value(rpc.getBalance(key.address)),
  tokens: async () => tokens(await tokenAccount()),
  vault: async () => tokens(await derive(METERLINE_PROGRAM, 1)),
  async balance() {
    const { data } = await kit.fetchEncodedAccount(rpc, await derive(METERLINE_PROGRAM, 3, key.address));
    return kit.getU64Decoder().decode(data, 11);
  },
  /** Makes `other` the owner of the key's token account. */
  async "hand-over"() {
    const accounts = [
      { address: await tokenAccount(), role: kit.AccountRole.WRITABLE },
      { address: key.address, role: kit.AccountRole.READONLY_SIGNER },
    ];
    const setAuthority = {
      programAddress: TOKEN,
      accounts,
      data: Uint8Array.of(6, 2, 1, ...kit.getAddressEncoder().encode(other)),
    };
    const lifetime = await value(rpc.getLatestBlockhash());
    const signed = await kit.pipe(
      kit.createTransactionMessage({ version: 0 }),
      (message) => kit.setTransactionMessageFeePayerSigner(key, message),
      (message) => kit.setTransactionMessageLifetimeUsingBlockhash(lifetime, message),
      (message) => kit.appendTransactionMessageInstruction(setAuthority, message),
      kit.signTransactionMessageWithSigners,
    );
    const sent = await rpc.sendTransaction(kit.getBase64EncodedWireTransaction(signed), { encoding: "base64" }).send();
    while (!(await value(rpc.getSignatureStatuses([sent])))[0]) await setTimeout(100);
    return sent;
  },
};
console.log(`${await commands[command]()}`);
