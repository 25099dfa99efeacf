//! An array in three levels of copy-on-write pages.
//!
//! A clone costs a pointer for each volume. After it, the first write to an item copies its page, and
//! the pointers above. Refills write to scattered records, so pages are small: see `journal/old-grantors.md`.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

/// Items in a page.
const PAGE: usize = 8;
/// Items in a chapter. The stored form is a list of chapters, so this never changes.
const CHAPTER: usize = 256;
/// Items in a volume.
const VOLUME: usize = 64 * CHAPTER;

type Page<T> = Arc<[T]>;
type Chapter<T> = Arc<[Page<T>]>;
type Volume<T> = Arc<[Chapter<T>]>;

#[cfg(debug_assertions)]
thread_local!(static TOUCHED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// How often this thread has looked up a record, so that tests can bound work without a clock.
#[cfg(debug_assertions)]
pub fn records_touched() -> u64 {
    TOUCHED.get()
}

#[inline(always)]
pub(crate) fn touch() {
    #[cfg(debug_assertions)]
    TOUCHED.set(TOUCHED.get() + 1);
}

/// An array that only grows. Every page, chapter and volume is full, but for the last.
#[derive(Clone)]
pub struct Paged<T>(Vec<Volume<T>>);

impl<T: Clone> Paged<T> {
    pub fn count(&self) -> u32 {
        let count = || {
            let (chapters, volumes) = self.0.split_last()?;
            let (pages, chapters) = chapters.split_last()?;
            let (items, pages) = pages.split_last()?;
            Some(
                volumes.len() * VOLUME
                    + chapters.len() * CHAPTER
                    + pages.len() * PAGE
                    + items.len(),
            )
        };
        count().unwrap_or(0) as u32
    }

    pub fn push(&mut self, item: T) -> u32 {
        let index = self.count();
        let [volume, chapter, page, _] = place(index);
        match self.0.get_mut(volume) {
            None => self.0.push(only(only(only(item)))),
            Some(chapters) => match own(chapters).get_mut(chapter) {
                None => append(chapters, only(only(item))),
                Some(pages) => match own(pages).get_mut(page) {
                    None => append(pages, only(item)),
                    Some(items) => append(items, item),
                },
            },
        }
        index
    }

    /// The same places, with each item converted.
    pub fn map<U>(&self, convert: impl Fn(&T) -> U) -> Paged<U> {
        let page = |page: &Page<T>| page.iter().map(&convert).collect();
        let chapter = |pages: &Chapter<T>| pages.iter().map(page).collect();
        Paged(self.0.iter().map(|chapters| chapters.iter().map(chapter).collect()).collect())
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        touch();
        let [volume, chapter, page, item] = place(index);
        self.0.get(volume)?.get(chapter)?.get(page)?.get(item)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(chapters(self).flat_map(items).inspect(|_| touch()))
    }
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Index<u32> for Paged<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        touch();
        let [volume, chapter, page, item] = place(index);
        &self.0[volume][chapter][page][item]
    }
}

impl<T: Clone> IndexMut<u32> for Paged<T> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        touch();
        let [volume, chapter, page, item] = place(index);
        let pages = own(&mut own(&mut self.0[volume])[chapter]);
        &mut own(&mut pages[page])[item]
    }
}

impl<T: Serialize> Serialize for Paged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let chapters = Vec::from_iter(chapters(self));
        serializer.collect_seq(chapters.into_iter().map(|chapter| Vec::from_iter(items(chapter))))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Paged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ChapterReader(PhantomData))
    }
}

struct ChapterReader<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ChapterReader<T> {
    type Value = Paged<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "lists of {CHAPTER} items, of which the last may be shorter")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut stored: A) -> Result<Paged<T>, A::Error> {
        let (mut chapters, mut are_full) = (Vec::new(), true);
        while let Some(items) = stored.next_element::<Vec<T>>()? {
            if !are_full || !(1..=CHAPTER).contains(&items.len()) {
                return Err(Error::invalid_length(items.len(), &self));
            }
            are_full = items.len() == CHAPTER;
            chapters.push(in_groups(items, PAGE).collect());
        }
        Ok(Paged(in_groups(chapters, VOLUME / CHAPTER).collect()))
    }
}

/// The volume of an item, and its place at each level below.
#[inline]
fn place(index: u32) -> [usize; 4] {
    let index = index as usize;
    [index / VOLUME, index % VOLUME / CHAPTER, index % CHAPTER / PAGE, index % PAGE]
}

fn chapters<T>(paged: &Paged<T>) -> impl Iterator<Item = &Chapter<T>> {
    paged.0.iter().flat_map(|volume| volume.iter())
}

fn items<T>(chapter: &Chapter<T>) -> impl Iterator<Item = &T> {
    chapter.iter().flat_map(|page| page.iter())
}

fn in_groups<T>(items: Vec<T>, size: usize) -> impl Iterator<Item = Arc<[T]>> {
    let (groups, mut items) = (0..items.len().div_ceil(size), items.into_iter());
    groups.map(move |_| items.by_ref().take(size).collect())
}

fn only<T>(item: T) -> Arc<[T]> {
    Arc::from_iter([item])
}

fn append<T: Clone>(items: &mut Arc<[T]>, last: T) {
    *items = items.iter().cloned().chain([last]).collect();
}

/// Makes sure that no clone shares `items`.
#[inline]
fn own<T: Clone>(items: &mut Arc<[T]>) -> &mut [T] {
    if !items.is_unique() {
        unshare(items);
    }
    Arc::get_mut(items).expect("no clone shares them")
}

/// Kept out of line, so that an ordinary write is a few instructions.
#[cold]
fn unshare<T: Clone>(items: &mut Arc<[T]>) {
    *items = items.iter().cloned().collect();
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn it_is_stored_as_lists_of_256_and_a_hole_is_refused() {
        let numbers = Vec::from_iter(0..600_u32);
        let mut paged = Paged::default();
        for &number in &numbers {
            assert_eq!(paged.push(number), number);
            let lists = Vec::from_iter(numbers[..=number as usize].chunks(256));
            let stored = postcard::to_stdvec(&lists).unwrap();
            assert_eq!(postcard::to_stdvec(&paged).unwrap(), stored);
            let read: Paged<u32> = postcard::from_bytes(&stored).unwrap();
            assert!(read.count() == number + 1 && (0..=number).all(|at| read[at] == at));
        }
        (600..40_000).for_each(|number| assert_eq!(paged.push(number), number));
        let read: Paged<u32> = postcard::from_bytes(&postcard::to_stdvec(&paged).unwrap()).unwrap();
        assert!(read.iter().eq((0..40_000).map(|at| (read[at], &paged[at]))));
        let holed = postcard::to_stdvec(&vec![&numbers[..255], &numbers[..1]]).unwrap();
        assert!(postcard::from_bytes::<Paged<u32>>(&holed).is_err());
    }

    #[test]
    fn a_write_after_a_clone_copies_few_items_and_leaves_the_clone_alone() {
        let (item, mut paged) = (Rc::new(0), Paged::default());
        (0..1_000).for_each(|_| _ = paged.push(item.clone()));
        let clone = paged.clone();
        paged[500] = Rc::new(1);
        assert_eq!((*paged[500], *clone[500]), (1, 0));
        assert!(Rc::strong_count(&item) <= 1_016);
    }
}
