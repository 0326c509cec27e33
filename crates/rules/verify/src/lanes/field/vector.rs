//! The safe face of a backend that needs more than every x86-64 processor has.

/// Implements `Field` and `Loose` with the methods of a backend's `Tight` and `Wide`, and `Word` with
/// these instructions, and defines `detect`. All three types must be private to the backend, so that
/// `detect` is the only way to them.
macro_rules! vector_field {
    (features: $($feature:tt),*; vector: $Vector:ty; shuffle: $shuffle:ident; signs: $signs:ident;
     pairs: $($pair:ident = $combine:ident),*; shifts: $($shift:ident = $move:ident),*;) => {
        #[derive(Clone, Copy)]
        struct Vector($Vector);

        impl super::Word for Vector {
            #[inline(always)]
            fn splat(word: u64) -> Vector {
                Vector(splat(word))
            }
            #[inline(always)]
            fn transpose(lane: impl Fn(usize) -> Words) -> [Vector; 4] {
                let words = detected!(transpose(lane));
                unrolled!(i in 0 1 2 3, Vector(words[i]))
            }
            #[inline(always)]
            fn lanes(self) -> [u64; super::MAX_LANES] {
                cast([self.0; super::MAX_LANES / LANES])
            }
            #[inline(always)]
            fn signs(self) -> Mask {
                detected!($signs(cast(self.0))) as Mask
            }
            $(#[inline(always)]
            fn $pair(self, other: Vector) -> Vector {
                Vector(detected!($combine(self.0, other.0)))
            })*
            $(#[inline(always)]
            fn $shift(self, bits: usize) -> Vector {
                Vector(detected!($move(self.0, splat(bits as u64))))
            })*
            #[inline(always)]
            fn swap_bytes(self) -> Vector {
                let order = [0x0001_0203_0405_0607_u64, 0x0809_0a0b_0c0d_0e0f];
                Vector(detected!($shuffle(self.0, cast([order; LANES / 2]))))
            }
        }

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
            type Word = Vector;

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
                detected!(Tight::loose(self))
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
            #[inline(always)]
            fn set_lane(&mut self, lane: usize, other: &Wide) {
                let ours: &mut [[u64; LANES]; 5] = bytemuck::must_cast_mut(&mut self.0);
                let theirs: &[[u64; LANES]; 5] = bytemuck::must_cast_ref(&other.0);
                five!(|i| ours[i][lane] = theirs[i][lane]);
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
