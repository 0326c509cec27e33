//! Byzantine parties for tests and the demo. They share no code with the real hub or validator,
//! which have no such modes.
//!
//! A [`Thief`] holds a hub's hot key, and can do all that S5 says that key can do alone. A
//! [`validator`] that lies holds one validator's key.

mod books;
mod thief;
pub mod validator;

pub use self::{
    books::Books,
    thief::{Error, Thief},
};
