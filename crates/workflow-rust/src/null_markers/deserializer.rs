//! Forwards to `serde_json`'s deserializer, and applies the markers that follow each `null`.

use std::cell::Cell;
use std::{fmt, io};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use super::{INFINITY, Marker, NAN, NEGATIVE_INFINITY, SOME};

pub fn deserialize_with_markers<T: DeserializeOwned>(json: &str) -> serde_json::Result<T> {
    let input = Input { json, offset: Cell::new(0) };
    let mut deserializer = serde_json::Deserializer::from_reader(&input);
    let value = T::deserialize(input.wrap_inner(&mut deserializer))?;
    deserializer.end().map(|()| value)
}

struct Input<'de> {
    json: &'de str,
    /// `serde_json` does not buffer a reader, so this is the end of the `null` or the string that it is visiting.
    offset: Cell<usize>,
}

impl<'de> Input<'de> {
    fn wrap_inner<T>(&self, inner: T) -> Adapter<'_, 'de, T> {
        Adapter { inner, input: self }
    }

    fn peek_markers(&self) -> &'de [Marker] {
        let (chunks, _) = self.json.as_bytes()[self.offset.get()..].as_chunks();
        &chunks[..chunks.iter().take_while(|chunk| [SOME, INFINITY, NEGATIVE_INFINITY, NAN].contains(chunk)).count()]
    }

    /// Finds the string that was just read in the input, unless it has escapes.
    fn borrow_string(&self, value: &str) -> Option<&'de str> {
        let end = self.offset.get().checked_sub(1)?;
        self.json.get(end.checked_sub(value.len())?..end).filter(|text| *text == value)
    }
}

impl io::Read for &Input<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size_bytes = (&self.json.as_bytes()[self.offset.get()..]).read(buffer)?;
        self.offset.update(|offset| offset + size_bytes);
        Ok(size_bytes)
    }
}

/// A `null` with at least one marker.
struct MarkedNull<'de>(&'de [Marker]);

impl<'de> Deserializer<'de> for MarkedNull<'de> {
    type Error = serde_json::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> serde_json::Result<V::Value> {
        match self.0 {
            [SOME] => visitor.visit_some(serde_json::Value::Null),
            [inner @ .., SOME] => visitor.visit_some(Self(inner)),
            [INFINITY] => visitor.visit_f64(f64::INFINITY),
            [NEGATIVE_INFINITY] => visitor.visit_f64(f64::NEG_INFINITY),
            [NAN] => visitor.visit_f64(f64::NAN),
            markers => Err(de::Error::custom(format!("invalid markers after null: {markers:?}"))),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> serde_json::Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct seq
        tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// Wraps a deserializer, a visitor, a seed or the accessor of a compound value.
struct Adapter<'a, 'de, T> {
    inner: T,
    input: &'a Input<'de>,
}

type Name = &'static str;

macro_rules! forward_with_visitor {
    ($($method:ident($($argument:ident: $type:ty),*);)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($argument,)* self.input.wrap_inner(visitor))
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Adapter<'_, 'de, D> {
    type Error = D::Error;

    forward_with_visitor! {
        deserialize_i8(); deserialize_i16(); deserialize_i32(); deserialize_i64(); deserialize_i128();
        deserialize_u8(); deserialize_u16(); deserialize_u32(); deserialize_u64(); deserialize_u128();
        deserialize_f32(); deserialize_f64(); deserialize_bool(); deserialize_char(); deserialize_str();
        deserialize_string(); deserialize_bytes(); deserialize_byte_buf(); deserialize_option(); deserialize_unit();
        deserialize_seq(); deserialize_map(); deserialize_identifier(); deserialize_any(); deserialize_ignored_any();
        deserialize_unit_struct(name: Name); deserialize_newtype_struct(name: Name);
        deserialize_tuple(length: usize); deserialize_tuple_struct(name: Name, length: usize);
        deserialize_struct(name: Name, fields: &'static [Name]); deserialize_enum(name: Name, variants: &'static [Name]);
    }
}

macro_rules! forward_scalars {
    ($($method:ident($type:ty);)*) => {$(
        fn $method<E: de::Error>(self, value: $type) -> Result<V::Value, E> {
            self.inner.$method(value)
        }
    )*};
}

macro_rules! forward_compounds {
    ($($method:ident($access:ident);)*) => {$(
        fn $method<A: $access<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            self.inner.$method(self.input.wrap_inner(access))
        }
    )*};
}

macro_rules! apply_markers {
    ($($method:ident),*) => {$(
        fn $method<E: de::Error>(self) -> Result<V::Value, E> {
            match self.input.peek_markers() {
                [] => self.inner.$method(),
                markers => MarkedNull(markers).deserialize_any(self.inner).map_err(E::custom),
            }
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Adapter<'_, 'de, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    apply_markers!(visit_none, visit_unit);

    forward_scalars! {
        visit_i8(i8); visit_i16(i16); visit_i32(i32); visit_i64(i64); visit_i128(i128); visit_f32(f32); visit_f64(f64);
        visit_u8(u8); visit_u16(u16); visit_u32(u32); visit_u64(u64); visit_u128(u128); visit_bool(bool);
        visit_char(char); visit_borrowed_str(&'de str); visit_string(String);
        visit_bytes(&[u8]); visit_borrowed_bytes(&'de [u8]); visit_byte_buf(Vec<u8>);
    }

    forward_compounds! {
        visit_some(Deserializer); visit_newtype_struct(Deserializer);
        visit_seq(SeqAccess); visit_map(MapAccess); visit_enum(EnumAccess);
    }

    /// A custom `Deserialize` may require the borrowed string that `serde_json::from_str` provides.
    fn visit_str<E: de::Error>(self, value: &str) -> Result<V::Value, E> {
        match self.input.borrow_string(value) {
            Some(value) => self.inner.visit_borrowed_str(value),
            None => self.inner.visit_str(value),
        }
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Adapter<'_, 'de, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(self.input.wrap_inner(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Adapter<'_, 'de, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.input.wrap_inner(seed))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Adapter<'_, 'de, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(self.input.wrap_inner(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(self.input.wrap_inner(seed))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Adapter<'a, 'de, A> {
    type Error = A::Error;
    type Variant = Adapter<'a, 'de, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, variant) = self.inner.variant_seed(self.input.wrap_inner(seed))?;
        Ok((tag, self.input.wrap_inner(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Adapter<'_, 'de, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.input.wrap_inner(seed))
    }

    forward_with_visitor! { tuple_variant(length: usize); struct_variant(fields: &'static [Name]); }
}
