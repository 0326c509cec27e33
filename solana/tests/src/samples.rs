//! The accounts that earlier releases' programs left. Never replace a sample. To add one, run
//! `NEW_SAMPLE=RELEASE tests/solana/run samples`.

use std::{env, fs, path::Path};

use crate::{ledger::*, story::*};

#[test]
fn the_program_goes_on_from_the_accounts_of_each_release() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples");
    let mut send = honestly;
    if let Ok(release) = env::var("NEW_SAMPLE") {
        let mut story = Story::new(USUAL, &mut send);
        story.until_the_freeze();
        fs::write(folder.join(release), story.ledger.save()).unwrap();
    }
    for sample in fs::read_dir(folder).unwrap() {
        let mut story = Story::new(USUAL, &mut send);
        story.ledger = Ledger::restore(&fs::read(sample.unwrap().path()).unwrap());
        story.ledger.audit();
        story.exits();
    }
}
