//! The text form of a result's key: a string as it is, and any other key as its JSON.

use serde::de::value::Error;
use serde::de::{DeserializeOwned, Error as _, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};

/// Parses `text` in the form that the type `K` has, or else in the other form.
///
/// The order matters for text that is valid in both: `null` is a `String`, but is `None` as an
/// `Option<String>`.
pub(super) fn parse_key_text<K: DeserializeOwned>(text: &str) -> serde_json::Result<K> {
    let parse_string = || serde_json::from_value(text.into());
    let mut probe = TypeProbe::default();
    _ = K::deserialize(&mut probe);
    if probe.is_string {
        parse_string().or_else(|_| serde_json::from_str(text))
    } else {
        serde_json::from_str(text).or_else(|error| parse_string().map_err(|_| error))
    }
}

/// A deserializer without data, which records whether a type requests a string.
#[derive(Default)]
struct TypeProbe {
    is_string: bool,
}

impl<'de> Deserializer<'de> for &mut TypeProbe {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("the probe has no data"))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.is_string = true;
        self.deserialize_any(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::parse_key_text;

    #[test]
    fn string_key_is_literal_text() {
        #[derive(Deserialize)]
        struct Name(String);

        for text in ["abc", "null", r#""abc""#, "12", ""] {
            assert_eq!(parse_key_text::<String>(text).unwrap(), text);
            assert_eq!(parse_key_text::<Name>(text).unwrap().0, text);
        }
    }

    #[test]
    fn optional_string_key_is_json() {
        for (text, expected_key) in [
            ("null", None),
            (r#""null""#, Some("null")),
            (r#""abc""#, Some("abc")),
            ("abc", Some("abc")),
            ("12", Some("12")),
        ] {
            let key: Option<String> = parse_key_text(text).unwrap();
            assert_eq!(key.as_deref(), expected_key, "{text}");
        }
    }
}
