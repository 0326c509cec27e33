//! A timer finer than tokio's, whose whole milliseconds would add one to every wait measured.

pub use imp::Alarm;

#[cfg(target_os = "linux")]
mod imp {
    use std::{io, os::fd::OwnedFd, time::Duration};

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::unix::AsyncFd;

    pub struct Alarm(AsyncFd<OwnedFd>);

    impl Alarm {
        #[expect(deprecated, reason = "it is sound for an `OwnedFd`, and its successor is unsafe")]
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?).map(Self)
        }

        pub async fn sleep(&mut self, duration: Duration) -> io::Result<()> {
            // Zero would switch the timer off. Setting it clears it, so it is never read.
            let duration = duration.max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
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

        pub async fn sleep(&mut self, duration: Duration) -> io::Result<()> {
            tokio::time::sleep(duration).await;
            Ok(())
        }
    }
}
