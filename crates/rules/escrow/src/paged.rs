//! A vector that grows a page at a time, because doubling fifty million rows would stop the hub
//! for seconds.

use std::ops::{Index, IndexMut};

use prefetch_index::prefetch_index;

pub const PAGE: usize = 4096;
/// How far ahead of a page's end its memory is brought into the cache.
const WARMED_BYTES: usize = 256;

/// Every page but the last is full.
pub struct Paged<T> {
    pages: Vec<Vec<T>>,
    len: u32,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<T> Paged<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn get(&self, number: u32) -> Option<&T> {
        self.pages.get(number as usize / PAGE)?.get(number as usize % PAGE)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }

    /// The rows from `number` to the end of its page.
    pub fn rest_of_page(&self, number: u32) -> &[T] {
        &self.pages[number as usize / PAGE][number as usize % PAGE..]
    }

    pub fn push(&mut self, row: T) -> &mut T {
        if self.len as usize == self.pages.len() * PAGE {
            // The first page starts small, because most short lists stay short.
            self.pages.push(Vec::with_capacity(if self.len == 0 { 0 } else { PAGE }));
        }
        self.len += 1;
        let page = self.pages.last_mut().expect("there is a page with room");
        // A store that misses the cache holds up all later ones.
        prefetch_index(&*page, page.len() + WARMED_BYTES.div_ceil(size_of::<T>()));
        page.push_mut(row)
    }

    /// There must be a row. A page that becomes empty is freed.
    pub fn pop(&mut self) -> T {
        let row = self.pages.last_mut().and_then(Vec::pop).expect("no page is empty");
        self.pages.pop_if(|page| page.is_empty());
        self.len -= 1;
        row
    }

    /// Adds the rows of `page`, which must not be longer than a page. The last page must be full.
    pub fn push_page(&mut self, page: Vec<T>) {
        assert!(self.len as usize == self.pages.len() * PAGE && page.len() <= PAGE);
        self.len += page.len() as u32;
        self.pages.push(page);
    }

    /// Takes all of `other`'s rows without copying its full pages. Rows may change their numbers.
    pub fn absorb(&mut self, other: Self) {
        for page in other.pages {
            if page.len() == PAGE {
                self.pages.insert(self.len as usize / PAGE, page);
                self.len += PAGE as u32;
            } else {
                for row in page {
                    self.push(row);
                }
            }
        }
    }
}

impl<T> Index<u32> for Paged<T> {
    type Output = T;

    fn index(&self, number: u32) -> &T {
        &self.pages[number as usize / PAGE][number as usize % PAGE]
    }
}

impl<T> IndexMut<u32> for Paged<T> {
    fn index_mut(&mut self, number: u32) -> &mut T {
        &mut self.pages[number as usize / PAGE][number as usize % PAGE]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absorbing_keeps_every_row_and_its_place_can_be_found() {
        let page = PAGE as u32;
        let sizes = [0, 5, page - 1, page, 2 * page + 7];
        for (ours, theirs) in sizes.into_iter().flat_map(|a| sizes.map(|b| (a, b))) {
            let (mut paged, mut other) = (Paged::default(), Paged::default());
            (0..ours).for_each(|n| _ = paged.push(n));
            (ours..ours + theirs).for_each(|n| _ = other.push(n));
            paged.absorb(other);
            let mut rows = Vec::from_iter((0..paged.len()).map(|number| paged[number]));
            rows.sort_unstable();
            assert!(rows.into_iter().eq(0..ours + theirs), "{ours} and {theirs}");
        }
    }
}
