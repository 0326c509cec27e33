//! What this program was built from, and the formats that it writes and speaks.

use std::sync::LazyLock;

/// Absent if the program was not built in a git checkout.
pub const COMMIT: Option<&str> = option_env!("METERLINE_COMMIT");

pub fn parts() -> [(&'static str, String); 6] {
    [
        ("commit", COMMIT.unwrap_or("unknown").into()),
        ("protocol", meterline_protocol::VERSION.to_string()),
        ("replica_protocol", meterline_replica::PROTOCOL.to_string()),
        ("replica_folder", meterline_replica::FOLDER_FORMAT.into()),
        ("validator_store", meterline_validator::OBJECT_FORMAT.escape_ascii().to_string()),
        ("provider_store", meterline_keeper::store::FORMAT.to_string()),
    ]
}

/// What `--version` prints after the program's name.
pub static TEXT: LazyLock<String> = LazyLock::new(|| {
    let lines = parts().map(|(part, version)| format!("\n{part}: {version}"));
    format!("{}{}", env!("CARGO_PKG_VERSION"), lines.concat())
});
