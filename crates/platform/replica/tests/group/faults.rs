//! A disk, a network and a machine, with switches.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use async_trait::async_trait;
use meterline_host::{Disk, File, Incoming, Job, Listener, Net, Priority, Stream, System};
use meterline_protocol::{PublicKey, SecretKey};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

const PACKET_BYTES: usize = 1400;

#[derive(Default)]
pub struct Faults {
    pub slow_disk: AtomicBool,
    /// Every sync of a file takes this much longer.
    pub sync_ms: AtomicU64,
    pub slow_writes: AtomicBool,
    pub hung_disk: AtomicBool,
    pub full_disk: AtomicBool,
    pub failing_sync: AtomicBool,
    /// If it is set, each sync of a file replaces it with what that sync has made durable.
    pub last_synced: parking_lot::Mutex<Option<Vec<u8>>>,
    /// The file that it last opened on its machine's own disk.
    pub lasting_file: parking_lot::Mutex<Option<Arc<dyn File>>>,
    /// Its host takes half of every core, or says so.
    pub starved: AtomicBool,
    pub slow_removal: AtomicBool,
    /// Reads fail in the files whose names begin with this, if they are opened while it is set.
    pub unreadable: parking_lot::Mutex<Option<String>>,
    /// The connections that it makes are silent, while those made to it still work.
    pub cannot_call: AtomicBool,
    /// The opposite: the connections made to it are silent.
    pub deaf: AtomicBool,
    /// All its connections with the replica that has this key are silent.
    pub cut_from: parking_lot::Mutex<Option<PublicKey>>,
    /// Its writes of over 1,400 bytes never leave.
    pub mtu_hole: AtomicBool,
    /// Two in three of its connections are silent.
    pub dead_paths: AtomicBool,
    /// Unless it is 0, all its connections together send no faster than this. They take turns.
    pub bytes_per_s: AtomicU64,
    /// The same, but only for its connections that have carried more than a probe at once.
    pub bulk_bytes_per_s: AtomicU64,
    /// With `bytes_per_s`: its large packets for this peer wait until then, as after the loss of one.
    pub held_back: parking_lot::Mutex<Option<(PublicKey, Instant)>>,
    pub sent_bytes: AtomicU64,
    /// When the packets that they have sent so far will have left.
    sent_by: parking_lot::Mutex<Option<Instant>>,
    /// Blocks the raft thread, when that next reads the steal time.
    pub hung_raft_thread: AtomicBool,
    /// The machine that runs the replica. Each has a memory of its own.
    pub machine: AtomicU32,
    connections: AtomicU32,
    /// Odd while cut off. A stream works only in the era it was opened in, and then falls silent.
    era: AtomicU32,
}

impl Faults {
    /// Cuts the replica off, or lets it make new connections again.
    pub fn toggle_network(&self) {
        self.era.fetch_add(1, Relaxed);
    }

    /// Whether `dead_paths` would silence a new connection. If it does already, this never returns.
    async fn choose_path(&self) -> bool {
        let is_on_dead_path = !self.connections.fetch_add(1, Relaxed).is_multiple_of(3);
        if is_on_dead_path && self.dead_paths.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        is_on_dead_path
    }
}

pub struct Faulty<T>(pub T, pub Arc<Faults>);

impl<T> Faulty<T> {
    fn file(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Faulty(file, self.1.clone()))
    }
}

impl System for Faulty<Arc<dyn System>> {
    fn spawn(&self, name: &str, priority: Priority, job: Job) {
        self.0.spawn(name, priority, job);
    }

    fn cores(&self) -> usize {
        self.0.cores()
    }

    fn stolen(&self) -> Option<Duration> {
        while self.1.hung_raft_thread.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let ms = if self.1.starved.load(Relaxed) { self.unix_ms() / 2 } else { 0 };
        Some(Duration::from_millis(ms))
    }

    fn descriptors(&self) -> usize {
        self.0.descriptors()
    }

    fn unix_ms(&self) -> u64 {
        self.0.unix_ms()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

#[async_trait]
impl Disk for Faulty<Arc<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.open(name)?;
        if self.1.unreadable.lock().as_ref().is_some_and(|prefix| name.starts_with(prefix)) {
            return Ok(Arc::new(Unreadable(file)));
        }
        Ok(self.file(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if self.1.slow_removal.load(Relaxed) {
            std::thread::sleep(Duration::from_secs(1));
        }
        self.0.remove(name)
    }

    async fn sync(&self) -> io::Result<()> {
        self.0.sync().await
    }

    fn memory_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.memory_file(&format!("{name}-{}", self.1.machine.load(Relaxed)))
    }

    fn lasting_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.lasting_file(&format!("{name}-{}", self.1.machine.load(Relaxed)))?;
        Ok(self.1.lasting_file.lock().insert(file).clone())
    }
}

#[async_trait]
impl File for Faulty<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.1.slow_writes.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(100));
        }
        if self.1.full_disk.load(Relaxed) {
            self.0.write_at(&bytes[..bytes.len().min(20)], offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.write_at(bytes, offset)
    }

    async fn sync(&self) -> io::Result<()> {
        while self.1.hung_disk.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        if self.1.slow_disk.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        if let ms @ 1.. = self.1.sync_ms.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
        if self.1.failing_sync.load(Relaxed) {
            return Err(io::Error::other("sync failed"));
        }
        if let Some(bytes) = &mut *self.1.last_synced.lock() {
            bytes.resize(self.0.size()? as usize, 0);
            self.0.read_at(bytes, 0)?;
        }
        self.0.sync().await
    }
}

struct Unreadable(Arc<dyn File>);

#[async_trait]
impl File for Unreadable {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }

    fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(io::Error::other("input/output error"))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    async fn sync(&self) -> io::Result<()> {
        self.0.sync().await
    }
}

#[async_trait]
impl Net for Faulty<Arc<dyn Net>> {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Faulty(self.0.listen(address, key).await?, self.1.clone())))
    }

    async fn dial(
        &self,
        to: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let is_on_dead_path = self.1.choose_path().await;
        let stream = self.0.dial(to, theirs, ours).await?;
        Ok(Wire::around(stream, Some(theirs), &self.1, true, is_on_dead_path))
    }
}

#[async_trait]
impl Listener for Faulty<Box<dyn Listener>> {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        Box::new(Faulty(self.0.accept().await, self.1.clone()))
    }
}

#[async_trait]
impl Incoming for Faulty<Box<dyn Incoming>> {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        let is_on_dead_path = self.1.choose_path().await;
        let (stream, key) = self.0.secure().await?;
        Ok((Wire::around(stream, key, &self.1, false, is_on_dead_path), key))
    }
}

struct Wire {
    stream: Stream,
    peer: Option<PublicKey>,
    faults: Arc<Faults>,
    era: u32,
    is_outgoing: bool,
    is_on_dead_path: bool,
    is_bulk: bool,
    /// Ends when its last packet has left.
    sending: Option<Pin<Box<Sleep>>>,
}

impl Wire {
    fn around(
        stream: Stream,
        peer: Option<PublicKey>,
        faults: &Arc<Faults>,
        is_outgoing: bool,
        is_on_dead_path: bool,
    ) -> Stream {
        let era = faults.era.load(Relaxed) & !1;
        let faults = faults.clone();
        Box::new(Self {
            stream,
            peer,
            faults,
            era,
            is_outgoing,
            is_on_dead_path,
            is_bulk: false,
            sending: None,
        })
    }

    fn write(&mut self, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        if bytes.len() > 1400 && self.faults.mtu_hole.load(Relaxed) {
            return Poll::Pending;
        }
        if let bytes_per_s @ 1.. = self.faults.bytes_per_s.load(Relaxed) {
            return self.write_packet(cx, bytes, bytes_per_s);
        }
        self.is_bulk |= bytes.len() > 20_000;
        if let (true, bytes_per_s @ 1..) =
            (self.is_bulk, self.faults.bulk_bytes_per_s.load(Relaxed))
        {
            return self.write_packet(cx, bytes, bytes_per_s);
        }
        std::task::ready!(self.live()).poll_write(cx, bytes)
    }

    fn write_packet(&mut self, cx: &mut Context, bytes: &[u8], bytes_per_s: u64) -> Polled<usize> {
        if let Some((peer, until)) = *self.faults.held_back.lock()
            && self.peer == Some(peer)
            && bytes.len() > PACKET_BYTES
            && Instant::now() < until
        {
            self.sending = Some(Box::pin(sleep_until(until)));
        }
        if let Some(sending) = &mut self.sending {
            std::task::ready!(sending.as_mut().poll(cx));
        }
        let packet = &bytes[..bytes.len().min(PACKET_BYTES)];
        let written = std::task::ready!(std::task::ready!(self.live()).poll_write(cx, packet))?;
        let takes = Duration::from_secs_f64(written as f64 / bytes_per_s as f64);
        let mut sent_by = self.faults.sent_by.lock();
        let left_at = sent_by.unwrap_or_else(Instant::now).max(Instant::now()) + takes;
        *sent_by = Some(left_at);
        self.sending = Some(Box::pin(sleep_until(left_at)));
        Poll::Ready(Ok(written))
    }

    fn live(&mut self) -> Poll<Pin<&mut Stream>> {
        let barrier = if self.is_outgoing { &self.faults.cannot_call } else { &self.faults.deaf };
        let is_barred =
            barrier.load(Relaxed) || (self.is_on_dead_path && self.faults.dead_paths.load(Relaxed));
        let is_cut = self.peer.is_some() && self.peer == *self.faults.cut_from.lock();
        let is_live = self.faults.era.load(Relaxed) == self.era && !is_barred && !is_cut;
        if is_live { Poll::Ready(Pin::new(&mut self.stream)) } else { Poll::Pending }
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Wire {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        std::task::ready!(self.live()).poll_read(cx, into)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        let written = std::task::ready!(self.write(cx, bytes))?;
        self.faults.sent_bytes.fetch_add(written as u64, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        std::task::ready!(self.live()).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        std::task::ready!(self.live()).poll_shutdown(cx)
    }
}
