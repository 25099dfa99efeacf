//! Small records that are seldom read, kept encoded in pages of neighbouring numbers.
//!
//! An audit row then takes a third of the memory, and a snapshot copies a page without looking into it.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Numbers in a page. A change copies its page.
const PAGE: usize = 16;

/// A map from numbers to records that encode to between 1 and 255 bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed<T> {
    /// Each has the lengths of its [`PAGE`] records, with 0 for one that is absent, and then the records.
    #[serde(deserialize_with = "countdown_tables::map")]
    pages: imbl::OrdMap<u64, Bytes>,
    count: u64,
    kind: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn get(&self, number: u64) -> Option<T> {
        let (first, at) = place(number);
        decode(records(self.pages.get(&first)?).nth(at)?)
    }

    /// Leaves out any record that is damaged, so a check should compare it with [`Self::count`].
    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = (u64, T)> {
        let pages = self.pages.range(place(number).0..);
        let all = pages.flat_map(|(&first, page)| (first..=u64::MAX).zip(records(page)));
        all.filter(move |it| it.0 >= number).filter_map(|(at, record)| Some((at, decode(record)?)))
    }

    pub fn set(&mut self, number: u64, record: &T) {
        let buffer = &mut [0; u8::MAX as usize];
        self.replace(number, postcard::to_slice(record, buffer).expect("a record is small"));
    }

    /// Does nothing if there is no such record.
    pub fn update(&mut self, number: u64, change: impl FnOnce(&mut T)) {
        if let Some(mut record) = self.get(number) {
            change(&mut record);
            self.set(number, &record);
        }
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        self.get(number).inspect(|_| self.replace(number, &[]))
    }

    fn replace(&mut self, number: u64, record: &[u8]) {
        let (first, at) = place(number);
        let page = self.pages.entry(first).or_insert(Bytes::from_static(&[0; PAGE]));
        let start = PAGE + page[..at].iter().map(|length| usize::from(*length)).sum::<usize>();
        let mut changed = [&page[..start], record, &page[start + usize::from(page[at])..]].concat();
        changed[at] = record.len() as u8;
        self.count = self.count + u64::from(changed[at] > 0) - u64::from(page[at] > 0);
        *page = changed.into();
        if page.len() == PAGE {
            self.pages.remove(&first);
        }
    }
}

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Self { pages: Default::default(), count: 0, kind: PhantomData }
    }
}

/// The first number of a record's page, and its place there.
fn place(number: u64) -> (u64, usize) {
    let at = number % PAGE as u64;
    (number - at, at as usize)
}

fn records(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (lengths, mut rest) = page.split_at_checked(PAGE).unwrap_or_default();
    lengths.iter().map_while(move |length| rest.split_off(..usize::from(*length)))
}

fn decode<T: DeserializeOwned>(record: &[u8]) -> Option<T> {
    postcard::from_bytes(record).ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_and_keeps_no_empty_page() {
        let (mut packed, mut plain) = (Packed::default(), BTreeMap::new());
        for step in 0..5_000_u32 {
            let [kind, number, length, from, ..] = *blake3::hash(&step.to_le_bytes()).as_bytes();
            let (number, from) = (u64::from(number % 70), u64::from(from % 70));
            if kind % 2 == 0 {
                assert_eq!(packed.remove(number), plain.remove(&number));
            } else {
                let record = vec![kind; usize::from(length.min(253))];
                packed.set(number, &record);
                plain.insert(number, record);
            }
            assert!(packed.iter_from(from).eq(plain.clone().split_off(&from)));
            assert_eq!(packed.count(), plain.len() as u64);
        }
        plain.keys().for_each(|number| drop(packed.remove(*number)));
        assert!(packed.pages.is_empty());
    }
}
