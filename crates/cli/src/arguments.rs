//! Reads the command line. A secret that is typed in the wrong place reaches no message and no file's name.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use clap::{
    Arg, ArgMatches, Command, Error, Parser,
    error::{ContextKind, ContextValue, ErrorKind},
};
use meterline_host::secrets;

/// As [`Parser::parse`], which ends the process if the line is wrong.
pub fn parse<T: Parser>() -> T {
    let mut command = hide_variables(T::command());
    let parsed = command.try_get_matches_from_mut(std::env::args_os()).and_then(|matches| {
        check_paths(&command, &matches)?;
        T::from_arg_matches(&matches)
    });
    parsed.unwrap_or_else(|error| {
        if !error.use_stderr() {
            error.exit();
        }
        let _ = write!(io::stderr(), "{}", without_values(&error));
        std::process::exit(error.exit_code())
    })
}

/// The help would show the value of each variable that is set.
fn hide_variables(command: Command) -> Command {
    let hide = |arg: Arg| match arg.get_env().and_then(std::env::var_os) {
        Some(_) => arg.hide_env_values(true),
        None => arg,
    };
    command.mut_args(hide).mut_subcommands(hide_variables)
}

fn check_paths(command: &Command, matches: &ArgMatches) -> Result<(), Error> {
    for arg in command.get_arguments() {
        let address = matches.try_get_one::<String>(arg.get_id().as_str()).ok().flatten();
        if matches!(arg.get_long(), Some("listen" | "http" | "page"))
            && address.is_some_and(|it| secrets::is_no_address(it))
        {
            let why = format!("'{arg}' takes a host and a port, such as 127.0.0.1:8000\n");
            return Err(Error::raw(ErrorKind::InvalidValue, why));
        }
        let takes_url = arg.get_value_names().is_some_and(|names| names[0] == "STORE");
        let paths = matches.try_get_many::<PathBuf>(arg.get_id().as_str()).ok().flatten();
        for path in paths.into_iter().flatten().filter(|path| !path.exists()) {
            let text = path.to_string_lossy();
            let is_url = text.contains("://") || text.contains("password=");
            if !(takes_url && is_url) && secrets::is_no_path(&text) {
                let wanted = if takes_url { "a path or a postgres:// URL" } else { "a path" };
                let why = format!(
                    "'{arg}' takes {wanted}, and was given what looks like a secret or its URL\n"
                );
                return Err(Error::raw(ErrorKind::InvalidValue, why));
            }
        }
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    check_paths(command.find_subcommand(name).expect("it has matched"), matches)
}

/// The error's text, without the words that were not understood. Only an option's name is repeated.
fn without_values(error: &Error) -> String {
    let mut text = error.to_string();
    for (kind, value) in error.context() {
        let ContextValue::String(value) = value else { continue };
        let is_typed = match kind {
            ContextKind::InvalidValue | ContextKind::InvalidSubcommand => {
                error.kind() != ErrorKind::MissingSubcommand
            }
            ContextKind::InvalidArg => {
                error.kind() == ErrorKind::UnknownArgument
                    && !(value.starts_with('-') && secrets::is_name(value))
            }
            _ => false,
        };
        if is_typed {
            text = secrets::unquote(&text, value);
        }
    }
    secrets::mask(&text).into()
}
