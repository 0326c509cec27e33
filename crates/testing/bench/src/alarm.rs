//! A timer finer than tokio's, whose whole milliseconds would add one to every wait measured.

pub use imp::Alarm;

#[cfg(target_os = "linux")]
mod imp {
    use std::{io, os::fd::OwnedFd, time::Duration};

    use rustix::{
        event::{EventfdFlags, eventfd},
        time::{
            Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
            timerfd_settime,
        },
    };
    use tokio::io::unix::AsyncFd;

    pub struct Alarm {
        timer: AsyncFd<OwnedFd>,
        bell: AsyncFd<OwnedFd>,
    }

    impl Alarm {
        #[expect(deprecated, reason = "it is sound for an `OwnedFd`, and its successor is unsafe")]
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?)?;
            let bell = AsyncFd::new(eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?)?;
            Ok(Self { timer, bell })
        }

        /// Waits for the thread's next beat. It sets no timer, which is dear on a virtual machine.
        pub async fn next_beat(&mut self) -> io::Result<()> {
            rustix::io::write(self.bell.get_ref(), &1u64.to_ne_bytes())?;
            self.bell.readable().await?.clear_ready();
            Ok(())
        }

        pub async fn sleep(&mut self, duration: Duration) -> io::Result<()> {
            // Zero would switch the timer off. Setting it clears it, so it is never read.
            let duration = duration.max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
            Ok(())
        }
    }
}

/// Elsewhere the millisecond stays, and shows in the report as the generator's lateness.
#[cfg(not(target_os = "linux"))]
mod imp {
    use std::{io, time::Duration};

    pub struct Alarm;

    impl Alarm {
        pub fn new() -> io::Result<Self> {
            Ok(Self)
        }

        pub async fn next_beat(&mut self) -> io::Result<()> {
            self.sleep(Duration::ZERO).await
        }

        pub async fn sleep(&mut self, duration: Duration) -> io::Result<()> {
            tokio::time::sleep(duration).await;
            Ok(())
        }
    }
}
