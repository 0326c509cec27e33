//! The safe face of a backend that needs more than every x86-64 processor has.

/// Implements `Field` and `Loose` with the methods of a backend's `Tight` and `Wide`, and defines
/// `detect`. Both types must be private to the backend, so that `detect` is the only way to them.
macro_rules! vector_field {
    ($($feature:tt),*) => {
        /// The verifier that uses this backend, if the processor can run it.
        pub fn detect() -> Option<crate::Routines> {
            ($(is_x86_feature_detected!($feature))&&*).then(crate::lanes::routines::<Tight>)
        }

        $(#[target_feature(enable = $feature)])*
        fn with_features<T>(work: impl FnOnce() -> T) -> T {
            work()
        }

        impl super::Field for Tight {
            const LANES: usize = LANES;
            type Loose = Wide;

            #[inline(always)]
            fn with_features<T>(work: impl FnOnce() -> T) -> T {
                detected!(with_features(work))
            }
            #[inline(always)]
            fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Tight {
                detected!(Tight::load(lane))
            }
            #[inline(always)]
            fn lane(&self, lane: usize) -> Serial {
                Tight::lane(self, lane)
            }
            #[inline(always)]
            fn loose(&self) -> Wide {
                Wide(self.0)
            }
            #[inline(always)]
            fn mul(&self, other: &Tight) -> Wide {
                detected!(Tight::mul(self, other))
            }
            #[inline(always)]
            fn square(&self) -> Wide {
                detected!(Tight::square(self))
            }
        }

        impl super::Loose for Wide {
            type Tight = Tight;

            #[inline(always)]
            fn add(&self, other: &Wide) -> Wide {
                detected!(Wide::add(self, other))
            }
            #[inline(always)]
            fn sub(&self, other: &Wide) -> Wide {
                detected!(Wide::sub(self, other))
            }
            #[inline(always)]
            fn negate(&self, mask: Mask) -> Wide {
                detected!(Wide::negate(self, mask))
            }
            #[inline(always)]
            fn tighten(&self) -> Tight {
                detected!(Wide::tighten(self))
            }
        }
    };
}

macro_rules! detected {
    ($call:expr) => {{
        #[expect(unsafe_code)]
        // SAFETY: only `detect` lets the backend's types out, having seen the features they need.
        unsafe {
            $call
        }
    }};
}
