//! Forwards to `serde_json`'s serializer, and appends markers to its output.

use std::cell::RefCell;
use std::io;

use serde::ser::{self, Serialize, Serializer};

use super::{INFINITY, Marker, NAN, NEGATIVE_INFINITY, SOME};

/// Also returns the markers, sorted because the order of a `HashMap` does not survive a round trip.
pub fn serialize_with_markers(value: &impl Serialize) -> serde_json::Result<(String, Vec<Marker>)> {
    let output = Output::default();
    value.serialize(output.wrap_inner(&mut serde_json::Serializer::new(&output)))?;
    let mut markers = output.markers.take();
    markers.sort_unstable();
    Ok((String::from_utf8(output.json.take()).map_err(ser::Error::custom)?, markers))
}

#[derive(Default)]
struct Output {
    json: RefCell<Vec<u8>>,
    markers: RefCell<Vec<Marker>>,
}

impl Output {
    fn wrap_inner<T>(&self, inner: T) -> Adapter<'_, T> {
        Adapter { inner, output: self }
    }

    fn append_marker(&self, marker: Marker) {
        self.json.borrow_mut().extend(marker);
        self.markers.borrow_mut().push(marker);
    }

    fn mark_float(&self, value: f64) {
        match value {
            f64::INFINITY => self.append_marker(INFINITY),
            f64::NEG_INFINITY => self.append_marker(NEGATIVE_INFINITY),
            _ if value.is_nan() => self.append_marker(NAN),
            _ => {}
        }
    }
}

impl io::Write for &Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.json.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Wraps a value, a serializer or the state of a compound value.
struct Adapter<'a, T> {
    inner: T,
    output: &'a Output,
}

impl<T: Serialize> Serialize for Adapter<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.inner.serialize(self.output.wrap_inner(serializer))
    }
}

macro_rules! forward_scalars {
    ($($method:ident($($argument:ident: $type:ty),*);)*) => {$(
        fn $method(self, $($argument: $type),*) -> Result<S::Ok, S::Error> {
            self.inner.$method($($argument),*)
        }
    )*};
}

macro_rules! forward_compounds {
    ($($method:ident($($argument:ident: $type:ty),*) -> $state:ident;)*) => {$(
        type $state = Adapter<'a, S::$state>;

        fn $method(self, $($argument: $type),*) -> Result<Self::$state, S::Error> {
            Ok(self.output.wrap_inner(self.inner.$method($($argument),*)?))
        }
    )*};
}

type Name = &'static str;

impl<'a, S: Serializer> Serializer for Adapter<'a, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    forward_scalars! {
        serialize_i8(value: i8); serialize_i16(value: i16); serialize_i32(value: i32); serialize_i64(value: i64);
        serialize_u8(value: u8); serialize_u16(value: u16); serialize_u32(value: u32); serialize_u64(value: u64);
        serialize_i128(value: i128); serialize_u128(value: u128); serialize_bool(value: bool);
        serialize_char(value: char); serialize_str(value: &str); serialize_bytes(value: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    forward_compounds! {
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_map(length: Option<usize>) -> SerializeMap;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }

    fn serialize_f32(self, value: f32) -> Result<S::Ok, S::Error> {
        self.inner.serialize_f32(value).inspect(|_| self.output.mark_float(value.into()))
    }

    fn serialize_f64(self, value: f64) -> Result<S::Ok, S::Error> {
        self.inner.serialize_f64(value).inspect(|_| self.output.mark_float(value))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        let start_offset = self.output.json.borrow().len();
        let result = self.inner.serialize_some(&self.output.wrap_inner(value));
        if self.output.json.borrow()[start_offset..].starts_with(b"null") {
            self.output.append_marker(SOME);
        }
        result
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<S::Ok, S::Error> {
        self.inner.serialize_newtype_struct(name, &self.output.wrap_inner(value))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.inner.serialize_newtype_variant(name, index, variant, &self.output.wrap_inner(value))
    }
}

macro_rules! implement_compounds {
    ($($state:ident: $($method:ident($($key:ident)?)),*;)*) => {$(
        impl<S: ser::$state> ser::$state for Adapter<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<(), S::Error> {
                self.inner.$method($($key,)? &self.output.wrap_inner(value))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.inner.end()
            }
        }
    )*};
}

implement_compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(key);
    SerializeStructVariant: serialize_field(key);
}
