//! The log on a real folder.
