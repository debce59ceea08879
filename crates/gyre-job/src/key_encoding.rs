//! Encodes the keys of `enable_snapshots`, so that equal keys, and only those, have equal bytes.
//!
//! The compact encoding of records lacks the names and types that tell the variants of an untagged
//! enum apart, and writes hash tables in an arbitrary order. This encoding is never stored or decoded.

use gyre_dataflow::codec::encode_into;
use serde::de::value::Error;
use serde::ser::{self, Serialize};

type Result<T = Vec<u8>> = std::result::Result<T, Error>;

/// Returns the bytes that identify `key`, or panics if its `Serialize` fails.
pub(crate) fn encode_key(key: &impl Serialize) -> Vec<u8> {
    (key.serialize(KeyEncoder))
        .unwrap_or_else(|error| panic!("a key of enable_snapshots cannot be encoded: {error}"))
}

/// Starts a sequence that a custom serializer has written, possibly from a hash table.
const CUSTOM_SEQUENCE_PREFIX: [u8; 4] = [0xff, 0xfe, 0xfd, 0xfc];

/// Returns whether the encoded `key` may have a sequence whose order is arbitrary.
pub(crate) fn may_have_hash_order(key: &[u8]) -> bool {
    (key.windows(CUSTOM_SEQUENCE_PREFIX.len())).any(|bytes| bytes == CUSTOM_SEQUENCE_PREFIX)
}

/// The first byte of an encoded value.
#[derive(Clone, Copy)]
enum Tag {
    Bool,
    Signed,
    Unsigned,
    Float,
    Text,
    Bytes,
    None,
    Some,
    Sequence,
    Set,
    Map,
    Struct,
    Variant,
    Field,
    /// Follows the last element of a sequence, set, map, struct or variant.
    End,
}

fn encode_scalar(tag: Tag, value: impl Serialize) -> Vec<u8> {
    let mut bytes = vec![tag as u8];
    encode_into(&value, &mut bytes);
    bytes
}

fn encode_variant(enum_name: &str, index: u32) -> Vec<u8> {
    encode_scalar(Tag::Variant, (enum_name, index))
}

struct KeyEncoder;

macro_rules! serialize_scalars {
    ($($method:ident($type:ty) => $tag:ident,)*) => {$(
        fn $method(self, value: $type) -> Result {
            Ok(encode_scalar(Tag::$tag, (size_of::<$type>(), value)))
        }
    )*};
}

impl ser::Serializer for KeyEncoder {
    type Ok = Vec<u8>;
    type Error = Error;
    type SerializeSeq = Compound;
    type SerializeTuple = Compound;
    type SerializeTupleStruct = Compound;
    type SerializeTupleVariant = Compound;
    type SerializeMap = MapEntries;
    type SerializeStruct = Compound;
    type SerializeStructVariant = Compound;

    serialize_scalars! {
        serialize_bool(bool) => Bool,
        serialize_i8(i8) => Signed,
        serialize_i16(i16) => Signed,
        serialize_i32(i32) => Signed,
        serialize_i64(i64) => Signed,
        serialize_i128(i128) => Signed,
        serialize_u8(u8) => Unsigned,
        serialize_u16(u16) => Unsigned,
        serialize_u32(u32) => Unsigned,
        serialize_u64(u64) => Unsigned,
        serialize_u128(u128) => Unsigned,
        serialize_f32(f32) => Float,
        serialize_f64(f64) => Float,
        serialize_char(char) => Text,
        serialize_str(&str) => Text,
        serialize_bytes(&[u8]) => Bytes,
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Compound> {
        Ok(Compound(encode_scalar(Tag::Struct, name)))
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Compound> {
        Ok(Compound(encode_scalar(Tag::Struct, name)))
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        _: usize,
    ) -> Result<Compound> {
        Ok(Compound(encode_variant(name, index)))
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        _: usize,
    ) -> Result<Compound> {
        Ok(Compound(encode_variant(name, index)))
    }

    fn serialize_none(self) -> Result {
        Ok(vec![Tag::None as u8])
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        Ok([vec![Tag::Some as u8], value.serialize(self)?].concat())
    }

    fn serialize_unit(self) -> Result {
        self.serialize_unit_struct("")
    }

    fn serialize_unit_struct(self, name: &'static str) -> Result {
        Ok(Compound(encode_scalar(Tag::Struct, name)).finish())
    }

    fn serialize_unit_variant(self, name: &'static str, index: u32, _: &'static str) -> Result {
        Ok(Compound(encode_variant(name, index)).finish())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        value: &T,
    ) -> Result {
        Ok(Compound([encode_scalar(Tag::Struct, name), value.serialize(self)?].concat()).finish())
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        value: &T,
    ) -> Result {
        Ok(Compound([encode_variant(name, index), value.serialize(self)?].concat()).finish())
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Compound> {
        Ok(Compound(CUSTOM_SEQUENCE_PREFIX.to_vec()))
    }

    fn serialize_tuple(self, _: usize) -> Result<Compound> {
        Ok(Compound(vec![Tag::Sequence as u8]))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<MapEntries> {
        Ok(MapEntries(Vec::new()))
    }

    /// Serde has no sets, so only the name of a collection's type shows that its order is irrelevant.
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let elements =
            Result::<Vec<_>>::from_iter(elements.into_iter().map(|it| it.serialize(Self)))?;
        let path = std::any::type_name::<I>()
            .split('<')
            .next()
            .unwrap_or_default();
        if path.ends_with("HashSet") {
            return Ok(encode_unordered(Tag::Set, elements));
        }
        // A collection passes a reference to itself, and a custom serializer an iterator.
        let Compound(prefix) = match path.starts_with('&') {
            true => self.serialize_tuple(elements.len())?,
            false => self.serialize_seq(None)?,
        };
        Ok(Compound([prefix, elements.concat()].concat()).finish())
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

fn encode_unordered(tag: Tag, mut elements: Vec<Vec<u8>>) -> Vec<u8> {
    elements.sort_unstable();
    Compound([vec![tag as u8], elements.concat()].concat()).finish()
}

/// The bytes of an unfinished sequence, struct or variant.
struct Compound(Vec<u8>);

impl Compound {
    fn finish(mut self) -> Vec<u8> {
        self.0.push(Tag::End as u8);
        self.0
    }
}

macro_rules! implement_compounds {
    ($($trait:ident::$method:ident($($name:ident)?),)*) => {$(
        impl ser::$trait for Compound {
            type Ok = Vec<u8>;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Result<()> {
                $(self.0.extend(encode_scalar(Tag::Field, $name));)?
                self.0.extend(value.serialize(KeyEncoder)?);
                Ok(())
            }

            fn end(self) -> Result {
                Ok(self.finish())
            }
        }
    )*};
}

implement_compounds! {
    SerializeSeq::serialize_element(),
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name),
    SerializeStructVariant::serialize_field(name),
}

struct MapEntries(Vec<Vec<u8>>);

impl ser::SerializeMap for MapEntries {
    type Ok = Vec<u8>;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.0.push(key.serialize(KeyEncoder)?);
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        let entry = self.0.last_mut().expect("a key precedes its value");
        entry.extend(value.serialize(KeyEncoder)?);
        Ok(())
    }

    fn end(self) -> Result {
        Ok(encode_unordered(Tag::Map, self.0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashMap, HashSet};

    use serde::Serialize;

    use super::encode_key;

    #[test]
    fn key_does_not_depend_on_hash_order() {
        let create_key = || {
            let entries = (0..8).map(|id| (id, HashSet::from_iter(0..id)));
            Some(vec![HashMap::<u32, HashSet<u32>>::from_iter(entries)])
        };
        let encodings = BTreeSet::from_iter((0..20).map(|_| encode_key(&create_key())));
        assert_eq!(encodings.len(), 1);
    }

    #[test]
    fn distinct_keys_have_distinct_bytes() {
        #[derive(Serialize)]
        struct UserId(u64);
        #[derive(Serialize)]
        struct GroupId(u64);
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Key {
            User(UserId),
            Group(GroupId),
            Lists(Vec<Vec<HashSet<u8>>>),
            Optional(Option<Option<u8>>),
            Outcome(Result<u8, u8>),
            Sparse {
                #[serde(skip_serializing_if = "Option::is_none")]
                first: Option<u8>,
                #[serde(skip_serializing_if = "Option::is_none")]
                second: Option<u8>,
            },
        }
        let keys = [
            Key::User(UserId(1)),
            Key::Group(GroupId(1)),
            Key::Lists(vec![vec![[1].into(), [2].into()]]),
            Key::Lists(vec![vec![[2].into(), [1].into()]]),
            Key::Lists(vec![vec![[1].into()], vec![[2].into()]]),
            Key::Lists(Vec::new()),
            Key::Optional(None),
            Key::Optional(Some(None)),
            Key::Outcome(Ok(0)),
            Key::Outcome(Err(0)),
            Key::Sparse {
                first: Some(1),
                second: None,
            },
            Key::Sparse {
                first: None,
                second: Some(1),
            },
        ];
        assert_eq!(
            BTreeSet::from_iter(keys.iter().map(encode_key)).len(),
            keys.len()
        );
    }
}
