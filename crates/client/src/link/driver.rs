//! Moves bytes between a link's machine and whichever endpoint serves. It has no task and no timer, so
//! its owner runs it whenever it is woken, has been submitted to, or is due.

use std::{
    mem::{replace, take},
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use futures_util::future::BoxFuture;
use meterline_host::{frame, prefetch};
use meterline_protocol::hub::MAX_REPLY;
use tokio::time::Instant;

use super::{
    Sink,
    errands::{Errands, Found},
    machine::{Access, Machine, Wishes, earlier},
};
use crate::{
    Identity, Route, Trouble,
    route::{Connection, Outgoing, Port, Search, return_buffer, take_buffer},
};

pub struct Driver<Q: Access> {
    pub machine: Machine<Q>,
    /// Exactly one of these two is present.
    session: Option<Session>,
    connecting: Option<BoxFuture<'static, (Search, Result<Connection, Trouble>)>>,
}

struct Session {
    connection: Connection,
    out: Outgoing,
    errands: Box<Errands>,
    /// The wishes that the errands were last told.
    followed: Wishes,
}

/// Whom to wake when the socket has news, and when a search for endpoints has.
#[derive(Clone, Copy)]
pub struct Wakers<'a> {
    pub socket: &'a Waker,
    pub search: &'a Waker,
}

/// Which of those may have been woken since the last run, and whether its deadline has come.
#[derive(Clone, Copy, Default)]
pub struct Causes {
    pub socket: bool,
    pub search: bool,
    pub deadline: bool,
}

enum Step {
    Wait(Option<Instant>),
    Move(Connection),
}

impl<T, Q: Access<Token = T>> Driver<Q> {
    pub fn new(queue: Q, window: usize, route: Arc<Route>, identity: Identity) -> Self {
        let search = Search::new(route.clone(), identity.clone());
        let machine = Machine::new(queue, window, route, identity);
        let mut driver = Self { machine, session: None, connecting: None };
        driver.connect(search);
        driver
    }

    /// Does all that can be done now, and says when it is next due.
    pub fn run(
        &mut self,
        wakers: Wakers<'_>,
        mut causes: Causes,
        sink: &mut impl Sink<Token = T>,
    ) -> Option<Instant> {
        let mut now = Instant::now();
        if causes.deadline {
            self.machine.take_resends(sink, now);
        }
        let due = loop {
            if let Some(session) = &mut self.session {
                match session.converse(&mut self.machine, wakers, &mut causes, sink, &mut now) {
                    Ok(Step::Wait(due)) => break due,
                    Ok(Step::Move(other)) => self.leave(Ok(other), sink, now),
                    Err(trouble) => self.leave(Err(trouble), sink, now),
                }
            } else if !causes.search || self.poll_connect(wakers.search, sink, now).is_pending() {
                break None;
            }
            (causes.socket, causes.search) = (true, true);
        };
        earlier(due, sink.next_resend(now))
    }

    /// Fetches what a run will need, and what the driver itself points to.
    pub fn prefetch(&self, causes: Causes) {
        self.machine.prefetch(causes.socket);
        match self.session.as_ref().map(|session| &session.connection) {
            Some(Connection { port: Some(port), .. }) => port.prefetch(),
            Some(Connection { stream, .. }) => prefetch(&**stream),
            None => {}
        }
    }

    /// Fetches what that points to in turn.
    pub fn prefetch_further(&self, causes: Causes) {
        if causes.socket {
            self.machine.prefetch_pulse();
        }
        if let Some(port) = self.session.as_ref().and_then(|it| it.connection.port.as_ref()) {
            port.prefetch_stream();
        }
    }

    fn connect(&mut self, mut search: Search) {
        self.connecting = Some(Box::pin(async move {
            let connected = search.connect().await;
            (search, connected)
        }));
    }

    #[cold]
    fn poll_connect(
        &mut self,
        waker: &Waker,
        sink: &mut impl Sink<Token = T>,
        now: Instant,
    ) -> Poll<()> {
        let connecting = self.connecting.as_mut().expect("there is no session");
        let (search, connected) = ready!(connecting.as_mut().poll(&mut Context::from_waker(waker)));
        self.connecting = None;
        self.go_on(search, connected, sink, now);
        Poll::Ready(())
    }

    #[cold]
    fn leave(
        &mut self,
        next: Result<Connection, Trouble>,
        sink: &mut impl Sink<Token = T>,
        now: Instant,
    ) {
        let Session { connection, mut errands, .. } =
            self.session.take().expect("there is a session");
        match &next {
            Ok(_) => self.machine.rewind(sink, now),
            Err(trouble) => {
                errands.follow(self.machine.wishes);
                errands.search.failed(connection.endpoint, trouble);
            }
        }
        self.go_on(errands.search, next, sink, now);
    }

    fn go_on(
        &mut self,
        search: Search,
        next: Result<Connection, Trouble>,
        sink: &mut impl Sink<Token = T>,
        now: Instant,
    ) {
        match next {
            Ok(connection) => {
                self.machine.connected(connection.endpoint);
                let errands = Box::new(Errands::new(search, &connection));
                let (out, followed) = Default::default();
                self.session = Some(Session { connection, out, errands, followed });
            }
            Err(trouble) => {
                self.machine.failed(trouble, sink, now);
                self.connect(search);
            }
        }
    }
}

impl Session {
    fn converse<S: Sink>(
        &mut self,
        machine: &mut Machine<impl Access<Token = S::Token>>,
        wakers: Wakers<'_>,
        causes: &mut Causes,
        sink: &mut S,
        now: &mut Instant,
    ) -> Result<Step, Trouble> {
        let cx = &mut Context::from_waker(wakers.socket);
        loop {
            let has_more = causes.socket && self.read(machine, sink, *now, cx)?;
            if causes.search
                && self.errands.poll_homecoming(&mut Context::from_waker(wakers.search))
            {
                machine.found_successor(*now);
            }
            if machine.may_move::<S>(*now) {
                return Ok(Step::Move(self.errands.successor.take().expect("it was found")));
            }
            let last_write = || self.connection.port.as_ref().map(Port::last_write);
            let due = machine.advance(self.out.buffer(), sink, last_write, *now)?;
            if let Some(other) = self.seek_other(&mut machine.wishes, wakers, causes, sink) {
                return Ok(Step::Move(other));
            }
            self.write(*now, cx)?;
            if !has_more {
                return Ok(Step::Wait(due));
            }
            *now = Instant::now();
        }
    }

    fn seek_other(
        &mut self,
        wishes: &mut Wishes,
        wakers: Wakers<'_>,
        causes: &mut Causes,
        sink: &mut impl Sink,
    ) -> Option<Connection> {
        if !take(&mut causes.search) && *wishes == self.followed {
            return None;
        }
        self.followed = Wishes { is_pressed: false, ..*wishes };
        self.errands.follow(replace(wishes, self.followed));
        match self.errands.poll_other(&mut Context::from_waker(wakers.search))? {
            Found::Escape(other) => {
                sink.trouble(&Trouble::Silent);
                Some(other)
            }
            Found::Relief(other) => Some(other),
        }
    }

    /// Hands the machine some of what has arrived. Returns whether there may be more.
    fn read<S: Sink>(
        &mut self,
        machine: &mut Machine<impl Access<Token = S::Token>>,
        sink: &mut S,
        now: Instant,
        cx: &mut Context<'_>,
    ) -> Result<bool, Trouble> {
        let Connection { stream, reader, port, .. } = &mut self.connection;
        let Some(port) = port else {
            // The handshake may have read beyond its welcome.
            let mut has_read = false;
            loop {
                while let Some(reply) = reader.buffered()? {
                    machine.receive(reply, sink, now)?;
                }
                if has_read || pin!(reader.fill(stream)).poll(cx)?.is_pending() {
                    return Ok(has_read);
                }
                machine.heard();
                has_read = true;
            }
        };
        let mut frames = take_buffer();
        let received = port.receive(&mut frames, cx);
        let mut rest = &frames[..];
        while let Some(reply) = frame::take(&mut rest, MAX_REPLY)? {
            machine.heard();
            machine.receive(reply, sink, now)?;
        }
        return_buffer(frames);
        received?;
        Ok(false)
    }

    fn write(&mut self, now: Instant, cx: &mut Context<'_>) -> Result<(), Trouble> {
        if let Some(port) = &self.connection.port {
            port.send(self.out.buffer(), now, cx);
            self.out.clear();
        } else {
            let _ = self.out.poll_write(&mut self.connection.stream, cx)?;
        }
        Ok(())
    }
}
