//! Chooses the stream for each segment, and moves the segments of a stream that has stalled. This
//! module does no I/O.
//!
//! A stream counts as dead only by comparison with one that answers. A congested path or a busy peer
//! stalls all streams alike, and then nothing is sent twice, which would only add to the load.
//! On a narrow path the streams answer seldom and in turn, so a stream may be silent for a few times
//! as long as those that work have lately been.

use std::{collections::VecDeque, io};

use bytes::Bytes;
use meterline_host::note_rare;

use super::{SEGMENT_BYTES, Segment, WINDOW_BYTES};
use crate::error::invalid;

/// A stream has stalled once its silence is over this many times the usual one.
const USUAL_SILENCES: f32 = 3.0;
/// The usual silence is the longest of late. Each acknowledgement leaves this much of an older one.
const FADING: f32 = 0.95;

pub struct Sender {
    streams: Vec<StreamState>,
    next_offset: u64,
    /// All bytes before this offset have been acknowledged.
    window_start: u64,
    /// The stream that takes the next bytes, and how many it has taken in this turn. Small frames
    /// therefore mostly stay on one stream.
    current: usize,
    bytes_in_turn: usize,
    /// For how many looks live streams have lately been silent before their bytes arrived.
    usual_silence: f32,
}

#[derive(Default)]
struct StreamState {
    /// The segments that were given to this stream and are not acknowledged, oldest first.
    unacked: VecDeque<Segment>,
    /// How many of those have been written.
    written: usize,
    acked_count: u64,
    /// Whether it had unacknowledged segments at the last look for stalls.
    was_waiting: bool,
    /// Whether it has had an acknowledgement since that look.
    has_answered: bool,
    /// How many looks in a row have found it waiting, with no acknowledgement since the one before.
    silence: u16,
    /// A dead stream is given nothing until it has acknowledged all that it was given before.
    is_dead: bool,
}

impl StreamState {
    fn is_stalled(&self, usual_silence: f32) -> bool {
        !self.is_dead && f32::from(self.silence) > usual_silence * USUAL_SILENCES
    }

    fn is_working(&self) -> bool {
        !self.is_dead && self.has_answered
    }
}

impl Sender {
    pub fn new(streams: usize) -> Self {
        let streams = (0..streams).map(|_| StreamState::default()).collect();
        Self {
            streams,
            next_offset: 0,
            window_start: 0,
            current: 0,
            bytes_in_turn: 0,
            usual_silence: 0.0,
        }
    }

    fn live(&self) -> impl Iterator<Item = &StreamState> {
        self.streams.iter().filter(|stream| !stream.is_dead)
    }

    /// Whether the last frame has been written, and the window allows another.
    pub fn has_room(&self) -> bool {
        let is_written = self.live().all(|stream| stream.written == stream.unacked.len());
        is_written && self.next_offset - self.window_start < WINDOW_BYTES
    }

    fn oldest_unacked(&self) -> u64 {
        let segments = self.live().flat_map(|stream| &stream.unacked);
        let with_bytes = segments.filter(|segment| !segment.bytes.is_empty());
        with_bytes.map(|segment| segment.offset).min().unwrap_or(self.next_offset)
    }

    pub fn awaits_acks(&self) -> bool {
        self.live().any(|stream| !stream.unacked.is_empty())
    }

    pub fn push(&mut self, mut frame: Bytes) {
        while !frame.is_empty() {
            while self.bytes_in_turn >= SEGMENT_BYTES || self.streams[self.current].is_dead {
                self.current = (self.current + 1) % self.streams.len();
                self.bytes_in_turn = 0;
            }
            let bytes = frame.split_to(frame.len().min(SEGMENT_BYTES));
            let offset = self.next_offset;
            self.next_offset += bytes.len() as u64;
            self.bytes_in_turn += bytes.len();
            self.streams[self.current].unacked.push_back(Segment { offset, bytes });
        }
    }

    pub fn has_unwritten(&self, index: usize) -> bool {
        self.streams[index].written < self.streams[index].unacked.len()
    }

    pub fn take_unwritten(&mut self, index: usize) -> impl Iterator<Item = &Segment> + Clone {
        let stream = &mut self.streams[index];
        let first = std::mem::replace(&mut stream.written, stream.unacked.len());
        stream.unacked.range(first..)
    }

    /// Takes the peer's word that `count` segments have arrived on this stream so far. It
    /// repeats a count while the next segment is arriving.
    pub fn acknowledged(&mut self, index: usize, count: u64) -> io::Result<()> {
        let stream = &mut self.streams[index];
        let newly = count.checked_sub(stream.acked_count).filter(|it| *it <= stream.written as u64);
        let newly = newly.ok_or_else(|| invalid("an acknowledgement of what was not sent"))?;
        let silence = std::mem::take(&mut stream.silence);
        // An empty segment passes a narrow path at once, and a dead stream has only such.
        if stream.unacked.front().is_some_and(|segment| !segment.bytes.is_empty()) {
            self.usual_silence = f32::from(silence).max(self.usual_silence * FADING);
        }
        stream.unacked.drain(..newly as usize);
        stream.written -= newly as usize;
        stream.acked_count = count;
        stream.has_answered = true;
        if stream.unacked.is_empty() {
            stream.is_dead = false;
        }
        self.window_start = self.oldest_unacked();
        Ok(())
    }

    /// Call this at intervals of more than a round trip, while [`Self::awaits_acks`].
    pub fn look_for_stalls(&mut self) {
        for stream in self.streams.iter_mut().filter(|it| it.was_waiting && !it.has_answered) {
            stream.silence = stream.silence.saturating_add(1);
        }
        if self.streams.iter().any(|stream| stream.is_stalled(self.usual_silence)) {
            self.move_stalled_segments();
            // An idle stream has nothing to answer, so it gets an empty segment.
            for stream in self.streams.iter_mut().filter(|stream| stream.unacked.is_empty()) {
                stream.unacked.push_back(Segment::default());
            }
        }
        for stream in &mut self.streams {
            stream.was_waiting = !stream.unacked.is_empty();
            stream.has_answered = false;
        }
    }

    /// Deals the segments of the stalled streams round the working ones, if there are any.
    fn move_stalled_segments(&mut self) {
        let indexes = 0..self.streams.len();
        let working = Vec::from_iter(indexes.filter(|index| self.streams[*index].is_working()));
        if working.is_empty() {
            return;
        }
        note_rare("dead-stream");
        let mut moved = Vec::new();
        for stream in self.streams.iter_mut().filter(|stream| stream.is_stalled(self.usual_silence))
        {
            stream.is_dead = true;
            // Empty segments keep their places, so that the stream's count stays right.
            moved.extend(stream.unacked.iter_mut().map(std::mem::take));
        }
        moved.retain(|segment| !segment.bytes.is_empty());
        moved.sort_by_key(|segment| segment.offset);
        for (segment, index) in moved.into_iter().zip(working.into_iter().cycle()) {
            self.streams[index].unacked.push_back(segment);
        }
    }
}
