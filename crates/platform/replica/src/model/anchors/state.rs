//! The model's logs and machines.

use std::fmt;

/// One byte for each entry: its term, whether it changes the members, and its run. An anchor is given
/// as the log up to it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u64);

impl Log {
    pub const CHANGE: u8 = 8;

    pub fn len(self) -> u8 {
        (64 - self.0.leading_zeros()).div_ceil(8) as u8
    }

    pub fn up_to(self, len: u8) -> Self {
        Self(self.0 & ((1 << (8 * len)) - 1))
    }

    pub fn entry(self, number: u8) -> u8 {
        if number == 0 { 0 } else { (self.0 >> (8 * (number - 1))) as u8 }
    }

    pub fn push(self, entry: u8) -> Self {
        Self(self.0 | u64::from(entry) << (8 * self.len()))
    }

    /// Raft's order.
    pub fn end(self) -> (u8, u8) {
        (self.entry(self.len()) >> 4, self.len())
    }

    pub fn has(self, prefix: Self) -> bool {
        self.up_to(prefix.len()) == prefix
    }

    pub fn has_change(self) -> bool {
        self.0 & u64::from_le_bytes([Self::CHANGE; 8]) != 0
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |it: u8| {
            let change = if it & Self::CHANGE == 0 { "" } else { "*" };
            format!("{}{}{change}", it >> 4, char::from(b'a' + (it & 7)))
        };
        write!(f, "[{}]", Vec::from_iter((1..=self.len()).map(|n| show(self.entry(n)))).join(" "))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    #[default]
    Rebooted,
    Restarted,
    Running,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    pub mode: Mode,
    pub term: u8,
    pub log: Log,
    /// So many entries are known to be committed.
    pub known: u8,
    pub floor: (u8, u8),
    /// The anchor that this start was shown, until the log has it.
    pub shown: Log,
    pub leads: bool,
    /// The machines whose incarnations it knows: a bit for each seat, and then for those that were left.
    pub knows: u16,
}

impl Machine {
    pub fn is_open(&self) -> bool {
        self.log.end() >= self.floor
    }

    pub fn committed(&self) -> Log {
        self.log.up_to(self.known)
    }

    pub fn stopped(self, keeps_memory: bool) -> Self {
        // One that is behind the barrier has no record to resume from.
        let may_resume = keeps_memory && self.is_open();
        let (mode, knows) =
            if may_resume { (Mode::Restarted, self.knows) } else { (Mode::Rebooted, 0) };
        Self { mode, knows, term: self.term, log: self.log, known: self.known, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    /// Each replica's machine, and the one that it has left.
    pub seats: [(Machine, Option<Machine>); N],
    pub validators: [Log; 3],
    pub confirmed: Log,
    pub anchored: Log,
    pub owed: Log,
    pub runs: u8,
    pub writes: u8,
    pub restores: u8,
    pub returns: u8,
    pub stops: u8,
}

impl<const N: usize> State<N> {
    pub fn founded() -> Self {
        let seats = [(Machine { mode: Mode::Running, ..Machine::default() }, None); N];
        let (validators, confirmed, anchored, owed, runs, writes, restores, returns) =
            Default::default();
        Self {
            seats,
            validators,
            confirmed,
            anchored,
            owed,
            runs,
            writes,
            restores,
            returns,
            stops: 0,
        }
    }

    pub fn machine(&self, seat: usize) -> Machine {
        self.seats[seat].0
    }

    pub fn with(mut self, seat: usize, machine: Machine) -> Self {
        self.seats[seat].0 = machine;
        self
    }

    /// One bit for each running peer of `seat` that is `wanted`.
    pub fn running(&self, seat: usize, wanted: impl Fn(&Machine) -> bool) -> u8 {
        let counts =
            |it: &usize| self.machine(*it).mode == Mode::Running && wanted(&self.machine(*it));
        (0..N).filter(|it| *it != seat).filter(counts).map(|it| 1 << it).sum()
    }

    pub fn is_down(&self) -> bool {
        2 * self.seats.iter().filter(|it| it.0.mode == Mode::Running).count() < N
    }

    fn machines(&mut self) -> impl Iterator<Item = &mut Machine> {
        self.seats.iter_mut().flat_map(|(now, former)| [Some(now), former.as_mut()]).flatten()
    }

    /// A seat's machine has left, or has returned, and the other one is gone.
    pub fn rename(&mut self, from: usize, to: usize) {
        for it in self.machines() {
            it.knows = it.knows & !(1 << from | 1 << to) | (it.knows >> from & 1) << to;
        }
    }

    /// Drops what no later step can tell apart. That includes the order of the seats, except for a last
    /// one whose role changes.
    pub fn tidy(mut self, is_last_special: bool) -> Self {
        let seats = self.seats;
        let machine = |bit: usize| if bit < N { Some(seats[bit].0) } else { seats[bit - N].1 };
        let runs = |bit| machine(bit).is_some_and(|it| it.mode == Mode::Running);
        for (seat, (now, former)) in self.seats.iter_mut().enumerate() {
            for (own, it) in [(seat, Some(now)), (seat + N, former.as_mut())] {
                let Some(it) = it else { continue };
                let is_mutual = |bit: usize| {
                    it.knows >> bit & 1 == 1
                        && machine(bit).is_some_and(|it| it.knows >> own & 1 == 1)
                };
                let vouches =
                    |bit: &usize| *bit != own && (is_mutual(*bit) || runs(*bit) && runs(own));
                it.knows = (0..2 * N).filter(vouches).map(|bit| 1 << bit).sum();
                if it.is_open() {
                    it.floor = (0, 0);
                }
                if it.committed().has(it.shown) {
                    it.shown = Log(0);
                }
            }
        }
        let mut order: [usize; N] = std::array::from_fn(|seat| seat);
        let plain = |it: Machine| Machine { knows: it.knows.count_ones() as u16, ..it };
        order[..N - usize::from(is_last_special)]
            .sort_by_key(|it| (plain(self.seats[*it].0), self.seats[*it].1.map(plain)));
        self.seats = order.map(|it| self.seats[it]);
        for it in self.machines() {
            it.knows = (0..N).map(|new| (it.knows >> order[new] & (1 | 1 << N)) << new).sum();
        }
        self
    }
}
