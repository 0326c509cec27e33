//! Files and arguments as people save and type them.

use std::{fs, path::Path};

use meterline_cluster::Plan;
use meterline_host::keyfile;
use meterline_protocol::{HubId, encode};
use serde_json::json;

use crate::{
    program::{meterline, said},
    rig::{Rig, account, buy},
};

/// What Notepad and PowerShell make of one line.
fn as_saved_on_windows(line: &str) -> [Vec<u8>; 3] {
    let text = format!("\u{feff}{line}\r\n");
    let wide = |order: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(order).collect();
    [wide(u16::to_le_bytes), wide(u16::to_be_bytes), text.into_bytes()]
}

fn expect(folder: &Path, line: &str, code: i32, words: &str) {
    let output = meterline(folder, line).output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{line}: {}", said(&output));
    assert!(said(&output).contains(words), "{line}: {}", said(&output));
}

#[tokio::test]
async fn keys_receipts_and_proofs_are_read_with_a_byte_order_mark() {
    let (rig, folder) = (Rig::start(1).await, tempfile::tempdir().unwrap());
    let receipt = buy(&rig.payer(0).await, &rig.provider(0)).await;
    rig.client().root_holding(HubId(0), receipt.statement.epoch).await.unwrap();
    let hub_key = rig.client().hub(HubId(0)).await.unwrap().key;
    let it = rig.provider(0).prove(account(0)).await.unwrap();
    let proof = json!({
        "account": account(0), "provider": 0, "total": it.total, "root": it.root, "proof": it.proof,
    });
    let (key, file) = (keyfile::generate(), folder.path().join("saved"));
    keyfile::write(&file, &key).unwrap();

    let verify = format!("verify saved --hub-key {hub_key}\r");
    let root = it.root.id().to_string().to_uppercase();
    for (content, line, words) in [
        (hex::encode(key.expose_seed()), "keys show saved", &*key.public().to_string()),
        (json!(receipt).to_string(), &verify, "Good receipt"),
        (hex::encode(encode(&receipt)), &verify, "Good receipt"),
        (proof.to_string(), &format!("verify saved --root {root}"), "Good proof"),
    ] {
        for bytes in as_saved_on_windows(&content) {
            fs::write(&file, bytes).unwrap();
            expect(folder.path(), line, 0, words);
        }
    }
}

#[tokio::test]
async fn a_mistyped_key_date_or_address_is_named_before_anything_is_dialled() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    Plan::local(1, 1).unwrap().write(folder).await.unwrap();
    expect(folder, "verify saved --hub-key abc", 2, "64 hex digits");
    expect(folder, "transfer 1 --to payee.key --key k", 2, "64 hex digits");
    let sales = "sales --network network.toml --key k";
    expect(folder, &format!("{sales} --from 05-06-30"), 2, "year-month-day");
    expect(folder, &format!("{sales} --from 2030-06-05 --to 2030-06-04"), 1, "later than --to");

    let good = fs::read_to_string(folder.join("network.toml")).unwrap();
    let key = keyfile::generate().public();
    for address in ["localhost", "https://localhost:7000", "localhost:7000 ", "localhost:70000"] {
        for text in [
            good.replace("addresses = [", &format!("addresses = ['{address}', ")),
            format!("{good}\n[[proof_sources]]\nkey = '{key}'\naddress = '{address}'\n"),
        ] {
            fs::write(folder.join("wrong.toml"), text).unwrap();
            let words = format!("`{address}` is not of the form host:port");
            expect(folder, "status --network wrong.toml", 1, &words);
        }
    }
}
