//! Arbitrary step results, with which a dry run passes steps that have not run. They are never stored.

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, VariantAccess, Visitor,
};

/// Ends the recursion of a type that contains itself.
const MAX_DEPTH: u32 = 16;

/// Returns `None` if `T` rejects the value, as a type that is parsed from a string does.
pub fn build_placeholder<T: DeserializeOwned>() -> Option<T> {
    T::deserialize(Placeholder { depth: 0 }).ok()
}

/// Yields 1 for a number or a string, the first variant of an enum, and otherwise the empty value.
#[derive(Clone, Copy)]
struct Placeholder {
    depth: u32,
}

impl Placeholder {
    fn build_child(self) -> Result<Self, Error> {
        let child = (self.depth < MAX_DEPTH).then_some(Self { depth: self.depth + 1 });
        child.ok_or_else(|| Error::custom(format!("the type is nested deeper than {MAX_DEPTH} levels")))
    }
}

impl IntoDeserializer<'_> for Placeholder {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

macro_rules! deserialize_as {
    ($visit:ident($value:expr): $($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($value)
        }
    )+};
}

impl<'de> Deserializer<'de> for Placeholder {
    type Error = Error;

    serde::forward_to_deserialize_any!(option unit unit_struct identifier ignored_any);
    deserialize_as!(visit_bool(false): deserialize_bool);
    deserialize_as!(visit_u64(1): deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128);
    deserialize_as!(visit_i64(1): deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);
    deserialize_as!(visit_f64(1.0): deserialize_f32 deserialize_f64);
    deserialize_as!(visit_str("1"): deserialize_char deserialize_str deserialize_string);
    deserialize_as!(visit_bytes(&[]): deserialize_bytes deserialize_byte_buf);
    deserialize_as!(visit_seq(SeqDeserializer::new(std::iter::empty::<Self>())): deserialize_seq);
    deserialize_as!(visit_map(MapDeserializer::new(std::iter::empty::<(Self, Self)>())): deserialize_map);

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.build_child()?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(std::iter::repeat_n(self.build_child()?, length)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_enum(self.build_child()?)
    }
}

impl<'de> EnumAccess<'de> for Placeholder {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(0_u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Placeholder {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    fn nested_type_gets_a_value_and_recursive_type_gets_none() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum Receipt {
            Paid { cents: i64, note: Option<String>, lines: Vec<u8>, is_final: Result<bool, ()> },
        }
        #[derive(Debug, PartialEq, Deserialize)]
        enum Tree {
            Node(Box<Tree>, Box<Tree>),
        }
        let expected = Receipt::Paid { cents: 1, note: None, lines: Vec::new(), is_final: Ok(false) };
        assert_eq!(build_placeholder(), Some(expected));
        assert_eq!(build_placeholder::<Tree>(), None);
    }
}
