//! How the demo speaks.

use std::fmt::Display;

use console::style;

/// Numbers the chapters.
#[derive(Default)]
pub struct Story {
    chapters: u32,
}

impl Story {
    pub fn chapter(&mut self, title: &str, aside: &str) {
        self.chapters += 1;
        println!(
            "\n{} {}",
            style(format!("{}.", self.chapters)).cyan().bold(),
            style(title).bold()
        );
        println!("   {}", style(aside).dim());
    }
}

/// Something that was checked, and was as it should be.
pub fn seen(what: impl Display) {
    println!("   {} {what}", style("✓").green());
}

pub fn blow(what: impl Display) {
    println!("   {} {what}", style("✗").red().bold());
}
