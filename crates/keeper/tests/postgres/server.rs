//! A real server, which ends when it is dropped.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
};

pub struct Server {
    process: Child,
    pub url: String,
}

impl Server {
    pub fn start() -> Self {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/harness/servers.py");
        let mut command = Command::new("python3");
        command.args([script, "postgres"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut server = Self { process: command.spawn().unwrap(), url: String::new() };
        server.url = server.answer();
        server
    }

    /// Calls a method of the script's `Postgres`.
    pub fn call(&mut self, words: &[&str]) -> String {
        writeln!(self.process.stdin.as_mut().unwrap(), "{}", serde_json::json!(words)).unwrap();
        self.answer()
    }

    fn answer(&mut self) -> String {
        let line = BufReader::new(self.process.stdout.as_mut().unwrap()).lines().next();
        serde_json::from_str(&line.expect("the script has failed").unwrap()).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}
