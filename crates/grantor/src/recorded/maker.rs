//! Makes a value of any type that can be deserialized, with one item in each list, map and option.
//!
//! Each number and text is derived from its field's name, so two fields cannot swap places unseen.

use std::cell::RefCell;

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, VariantAccess, Visitor,
};

/// The variants that a value has, each as `Enum::Variant`. Any other enum takes its first.
pub type Choices = Vec<String>;

/// An enum's name and variants.
pub type Enum = (&'static str, &'static [&'static str]);

#[derive(Clone, Copy)]
pub struct Maker<'a> {
    choices: &'a [String],
    met: &'a RefCell<Vec<Enum>>,
    seed: u64,
}

impl<'a> Maker<'a> {
    /// Notes in `met` each enum that it makes.
    pub fn new(choices: &'a [String], met: &'a RefCell<Vec<Enum>>) -> Self {
        Self { choices, met, seed: 0 }
    }

    fn at(self, name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        let seed = match name {
            // A sequence of frames must make sense, and a route's mirror must name one of its scopes.
            "first" | "width" => 1,
            "last" => 2,
            "mirrors" => 0,
            // Raft's voters must be among its nodes.
            "configs" | "nodes" => 3,
            _ => u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")),
        };
        Self { seed, ..self }
    }

    fn items(self, count: usize) -> SeqDeserializer<impl Iterator<Item = Self>, Error> {
        let item = move |at| Self { seed: self.seed.wrapping_mul(at as u64 + 1), ..self };
        SeqDeserializer::new((0..count).map(item))
    }
}

impl<'de> IntoDeserializer<'de> for Maker<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

/// One method for each kind of value. Each gives the visitor what the expression makes of the maker.
macro_rules! methods {
    ($($method:ident($($arg:pat => $kind:ty),*) $visit:ident |$maker:ident| $($value:expr)?;)*) => {$(
        #[allow(unused_variables)]
        fn $method<V: Visitor<'de>>(self, $($arg: $kind,)* visitor: V) -> Result<V::Value, Error> {
            let $maker = self;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Maker<'_> {
    type Error = Error;

    methods! {
        deserialize_bool() visit_bool |it| it.seed % 2 == 1;
        deserialize_u8() visit_u8 |it| it.seed as u8;
        deserialize_u16() visit_u16 |it| it.seed as u16;
        deserialize_u32() visit_u32 |it| it.seed as u32 % 1_000_000_000;
        deserialize_u64() visit_u64 |it| it.seed % (1 << 40);
        deserialize_i64() visit_i64 |it| it.seed as i64;
        deserialize_str() visit_string |it| format!("t{}", it.seed % 997);
        deserialize_string() visit_string |it| format!("t{}", it.seed % 997);
        deserialize_bytes() visit_byte_buf |it| vec![it.seed as u8];
        deserialize_byte_buf() visit_byte_buf |it| vec![it.seed as u8];
        deserialize_option() visit_some |it| it;
        deserialize_unit() visit_unit |it|;
        deserialize_newtype_struct(_ => &'static str) visit_newtype_struct |it| it;
        deserialize_seq() visit_seq |it| it.items(1);
        deserialize_tuple(count => usize) visit_seq |it| it.items(count);
        deserialize_tuple_struct(_ => &'static str, count => usize) visit_seq |it| it.items(count);
        deserialize_map() visit_map |it| MapDeserializer::new([(it, it)].into_iter());
        deserialize_struct(_ => &'static str, fields => &'static [&'static str]) visit_seq
            |it| SeqDeserializer::new(fields.iter().map(|field| it.at(field)));
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.met.borrow_mut().push((name, variants));
        let is_chosen = |variant: &&&str| self.choices.contains(&format!("{name}::{variant}"));
        let variant = variants.iter().find(is_chosen).or(variants.first());
        let variant = variant.ok_or_else(|| serde::de::Error::custom(NO_VALUE))?;
        visitor.visit_enum(Variant(variant, self.at(variant)))
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(serde::de::Error::custom("the maker lacks this kind of value"))
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 f32 f64 char unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The error for a variant that only keeps a number from being used again.
pub const NO_VALUE: &str = "the enum has no variant";

struct Variant<'a>(&'static str, Maker<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Maker<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Maker<'a>), Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Maker<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
