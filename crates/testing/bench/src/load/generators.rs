//! Generators as child processes of `meterline bench`.
//!
//! One process may hold too few sockets for all the senders, so each share of them is played by a
//! child. The parent writes an [`Assignment`] and then each change of the [`News`] to the child's
//! standard input. The child writes [`Message`]s to its standard output, and exits when its input
//! closes.

use std::{
    io::{self, BufReader, BufWriter, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use meterline_client::Network;
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
};

use super::{Harvest, Load, Manner, News, Progress};
use crate::{
    machine::Seat,
    plan::{Scene, Share},
    seed::Seed,
    workload::Workload,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
const PIPE_BUFFER: usize = 1 << 16;

/// What all the generators of a run are told.
pub struct Script<'a> {
    pub workload: &'a Workload,
    pub seed: Seed,
    pub network_file: &'a Path,
    pub drain: Duration,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Assignment {
    workload: Workload,
    seed: u64,
    network_file: String,
    manner: Manner,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "none is ever stored")]
enum Message {
    /// How much each of the [`Progress`] counters has risen since the last such message.
    Progress([u64; 3]),
    Ready,
    Done(Harvest),
}

/// The running children. Dropping it kills them.
pub struct Generators {
    children: Vec<Child>,
    ready: Vec<oneshot::Receiver<()>>,
    harvests: Vec<oneshot::Receiver<Harvest>>,
}

impl Generators {
    /// Starts one generator for each list of `seats`.
    pub fn start(
        script: &Script<'_>,
        seats: Vec<Vec<Seat>>,
        news: &watch::Sender<News>,
        progress: &Arc<Progress>,
    ) -> Result<Self> {
        let weight = |seats: &Vec<Seat>| seats.iter().map(|seat| seat.share).sum();
        let weights = Vec::from_iter(seats.iter().map(weight));
        let network_file =
            script.network_file.to_str().context("the folder's name is not UTF-8")?;
        let mut generators = Self { children: Vec::new(), ready: Vec::new(), harvests: Vec::new() };
        for (index, seats) in seats.into_iter().enumerate() {
            let drain_s = script.drain.as_secs_f64();
            let assignment = Assignment {
                workload: script.workload.clone(),
                seed: script.seed.0,
                network_file: network_file.into(),
                manner: Manner {
                    share: Share { index, weights: weights.clone() },
                    seats,
                    drain_s,
                    window: None,
                },
            };
            generators.add(assignment, news.subscribe(), progress.clone())?;
        }
        Ok(generators)
    }

    fn add(
        &mut self,
        assignment: Assignment,
        news: watch::Receiver<News>,
        progress: Arc<Progress>,
    ) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench-part", "generate-for-parent"]).process_group(0);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.context("cannot start a generator")?;
        let input = child.stdin.take().expect("its input is a pipe");
        let output = child.stdout.take().expect("its output is a pipe");
        self.children.push(child);

        let (ready, is_ready) = oneshot::channel();
        let (done, is_done) = oneshot::channel();
        self.ready.push(is_ready);
        self.harvests.push(is_done);
        // These fail only if the child has died, which the dropped channels then tell.
        let runtime = Handle::current();
        thread::spawn(move || write_to_child(input, &assignment, news, &runtime));
        thread::spawn(move || read_from_child(output, &progress, ready, done));
        Ok(())
    }

    pub fn pids(&self) -> Vec<u32> {
        self.children.iter().map(Child::id).collect()
    }

    /// Waits until every sender has connected and made its resident pairs.
    pub async fn ready(&mut self) -> Result<()> {
        try_join_all(self.ready.drain(..)).await.context("a generator could not start")?;
        Ok(())
    }

    pub async fn finish(&mut self) -> Result<Harvest> {
        let harvests = try_join_all(self.harvests.drain(..)).await.context("a generator died")?;
        harvests.into_iter().reduce(Harvest::merge).context("there is no generator")
    }
}

impl Drop for Generators {
    fn drop(&mut self) {
        for child in &mut self.children {
            // These fail only if it is gone already.
            let _ = (child.kill(), child.wait());
        }
    }
}

fn write_to_child(
    mut input: ChildStdin,
    assignment: &Assignment,
    mut news: watch::Receiver<News>,
    runtime: &Handle,
) -> io::Result<()> {
    input.write_all(&borsh::to_vec(assignment)?)?;
    loop {
        let newest = borsh::to_vec(&*news.borrow_and_update())?;
        input.write_all(&newest)?;
        runtime.block_on(news.changed()).map_err(io::Error::other)?;
    }
}

fn read_from_child(
    output: ChildStdout,
    progress: &Progress,
    ready: oneshot::Sender<()>,
    done: oneshot::Sender<Harvest>,
) -> io::Result<()> {
    let mut output = BufReader::with_capacity(PIPE_BUFFER, output);
    let mut ready = Some(ready);
    loop {
        match Message::deserialize_reader(&mut output)? {
            Message::Progress(rises) => {
                for (counter, rise) in progress.counters().into_iter().zip(rises) {
                    counter.fetch_add(rise, Relaxed);
                }
            }
            Message::Ready => {
                if let Some(ready) = ready.take() {
                    let _ = ready.send(());
                }
            }
            Message::Done(harvest) => {
                let _ = done.send(harvest);
                return Ok(());
            }
        }
    }
}

/// The child's side.
pub async fn play_for_parent() -> Result<()> {
    let assignment = Assignment::deserialize_reader(&mut io::stdin().lock());
    let Ok(Assignment { workload, seed, network_file, manner }) = assignment else {
        bail!("only `meterline bench` can start this command");
    };
    let (announce, news) = watch::channel(News::new(&workload));
    thread::spawn(move || {
        while let Ok(news) = News::deserialize_reader(&mut io::stdin().lock()) {
            announce.send_replace(news);
        }
        std::process::exit(1);
    });

    let network = Network::read(network_file)?;
    let (scene, senders) = Scene::with_senders(workload, Seed(seed), &manner.share);
    let progress = Arc::<Progress>::default();
    let play = async {
        let load = Load::prepare(scene, senders, &network, manner, news, progress.clone()).await?;
        tell_parent(&Message::Ready)?;
        let harvest = load.finish().await?;
        tell_progress(&progress)?;
        anyhow::Ok(tell_parent(&Message::Done(harvest))?)
    };
    tokio::select! {
        played = play => played,
        Err(error) = report_progress(&progress) => Err(error.into()),
    }
}

async fn report_progress(progress: &Progress) -> io::Result<std::convert::Infallible> {
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        tell_progress(progress)?;
    }
}

fn tell_progress(progress: &Progress) -> io::Result<()> {
    tell_parent(&Message::Progress(progress.counters().map(|counter| counter.swap(0, Relaxed))))
}

fn tell_parent(message: &Message) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(PIPE_BUFFER, io::stdout().lock());
    message.serialize(&mut output)?;
    output.flush()
}
