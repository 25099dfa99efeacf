//! Records under rising numbers that are never reused, in pages that are freed once they are empty.

use std::ops::{Index, IndexMut};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

/// Numbers in a page, a chapter and a volume.
const PAGE: usize = 8;
const CHAPTER: usize = 64 * PAGE;
const VOLUME: usize = 64 * CHAPTER;

type Node<T, const N: usize> = Arc<[Option<T>; N]>;
type Volume<T> = Node<Node<Node<T, PAGE>, 64>, 64>;

/// A map that is as quick to index and to clone as a [`Paged`](crate::Paged) array.
#[derive(Clone)]
pub struct Sparse<T> {
    volumes: Vec<Option<Volume<T>>>,
    end: u32,
    count: u32,
}

impl<T: Clone> Sparse<T> {
    /// How many records it has.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The number of the next record.
    pub fn end(&self) -> u32 {
        self.end
    }

    pub fn push(&mut self, record: T) -> u32 {
        let [volume, chapter, page, item] = place(self.end);
        self.volumes.resize(volume + 1, None);
        own(&mut own(&mut own(&mut self.volumes[volume])[chapter])[page])[item] = Some(record);
        (self.end, self.count) = (self.end + 1, self.count + 1);
        self.end - 1
    }

    pub fn remove(&mut self, number: u32) -> Option<T> {
        self.get(number)?;
        self.count -= 1;
        let [volume, chapter, page, item] = place(number);
        shrink(&mut self.volumes[volume], chapter, |pages| {
            shrink(pages, page, |items| shrink(items, item, Option::take))
        })
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&T> {
        crate::paged::touch();
        let [volume, chapter, page, item] = place(number);
        self.volumes.get(volume)?.as_ref()?[chapter].as_ref()?[page].as_ref()?[item].as_ref()
    }

    /// The records from the number `first` on.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = (u32, &T)> {
        let starts = (first - first % CHAPTER as u32..self.end).step_by(CHAPTER);
        let has_chapter = |start: &u32| {
            let [volume, chapter, ..] = place(*start);
            self.volumes
                .get(volume)
                .and_then(Option::as_ref)
                .is_some_and(|it| it[chapter].is_some())
        };
        let numbers = move |start: u32| start.max(first)..=start + (CHAPTER as u32 - 1);
        let numbers = starts.filter(has_chapter).flat_map(numbers).take_while(|it| *it < self.end);
        numbers.filter_map(|number| Some((number, self.get(number)?)))
    }
}

impl<T> Default for Sparse<T> {
    fn default() -> Self {
        Self { volumes: Vec::new(), end: 0, count: 0 }
    }
}

impl<T: Clone> From<crate::Paged<T>> for Sparse<T> {
    fn from(dense: crate::Paged<T>) -> Self {
        let mut all = Self::default();
        dense.iter().for_each(|(_, record)| _ = all.push(record.clone()));
        all
    }
}

impl<T: Clone> Index<u32> for Sparse<T> {
    type Output = T;

    #[inline]
    fn index(&self, number: u32) -> &T {
        self.get(number).expect("a number in use")
    }
}

impl<T: Clone> IndexMut<u32> for Sparse<T> {
    #[inline]
    fn index_mut(&mut self, number: u32) -> &mut T {
        crate::paged::touch();
        let [volume, chapter, page, item] = place(number);
        let items = own(&mut own(&mut own(&mut self.volumes[volume])[chapter])[page]);
        items[item].as_mut().expect("a number in use")
    }
}

impl<T: Clone + Serialize> Serialize for Sparse<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.end, Vec::from_iter(self.iter_from(0))).serialize(serializer)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for Sparse<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (end, records) = <(u32, Vec<(u32, T)>)>::deserialize(deserializer)?;
        let mut all = Self::default();
        for (number, record) in records {
            if !(all.end..end).contains(&number) {
                return Err(Error::custom("the numbers of records do not rise"));
            }
            all.end = number;
            all.push(record);
        }
        Ok(Self { end, ..all })
    }
}

#[inline]
fn place(number: u32) -> [usize; 4] {
    let number = number as usize;
    [number / VOLUME, number % VOLUME / CHAPTER, number % CHAPTER / PAGE, number % PAGE]
}

/// Makes sure that `node` exists, and that no clone shares it.
#[inline]
fn own<T: Clone, const N: usize>(node: &mut Option<Node<T, N>>) -> &mut [Option<T>; N] {
    Arc::make_mut(node.get_or_insert_with(|| Arc::new([const { None }; N])))
}

/// Has `take` work on one child of `node`, and frees the node if that leaves it empty.
fn shrink<T: Clone, R, const N: usize>(
    node: &mut Option<Node<T, N>>,
    child: usize,
    take: impl FnOnce(&mut Option<T>) -> R,
) -> R {
    let taken = take(&mut own(node)[child]);
    node.take_if(|children| children.iter().all(Option::is_none));
    taken
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_and_keeps_no_empty_page() {
        let (mut sparse, mut plain) = (Sparse::default(), BTreeMap::new());
        for value in 0..100_000_u32 {
            plain.insert(sparse.push(!value), !value);
            let old = value.wrapping_mul(2_654_435_761) % (value + 9);
            assert_eq!(sparse.remove(old), plain.remove(&old));
        }
        let copy = sparse.clone();
        plain.keys().for_each(|number| _ = sparse.remove(*number));
        assert!(sparse.volumes.iter().all(Option::is_none));
        assert_eq!((sparse.count(), sparse.push(0)), (0, 100_000));
        assert_eq!(copy.count() as usize, plain.len());
        for first in [0, 511, 512, 40_001, 100_000, u32::MAX] {
            assert!(copy.iter_from(first).eq(plain.range(first..).map(|(at, it)| (*at, it))));
        }
    }
}
