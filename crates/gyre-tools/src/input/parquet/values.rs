//! The values of one Parquet column, and their conversion to account ids.

use std::borrow::Cow;
use std::ops::BitXor;

use anyhow::{Result, bail, ensure};
use gyre_model::AccountId;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::schema::types::ColumnDescriptor;

use crate::input::delimited::{describe_invalid_id, parse_id, parse_number};

/// A column type that can represent ids.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ValueType {
    /// A decimal, or a signed integer if `scale` is 0.
    Signed {
        scale: u32,
    },
    Unsigned,
    Float,
    Text,
}

impl ValueType {
    /// Returns `None` for lists, timestamps, booleans and other types that never hold ids.
    pub fn from_column(column: &ColumnDescriptor) -> Option<Self> {
        use ConvertedType::*;
        if column.max_rep_level() > 0 {
            return None;
        }
        // The library derives the converted type from each logical type that has one.
        match column.converted_type() {
            INT_8 | INT_16 | INT_32 | INT_64 => Some(Self::Signed { scale: 0 }),
            UINT_8 | UINT_16 | UINT_32 | UINT_64 => Some(Self::Unsigned),
            DECIMAL => Some(Self::Signed {
                scale: column.type_scale().try_into().ok()?,
            }),
            UTF8 | ENUM => Some(Self::Text),
            NONE if column.logical_type_ref().is_none() => match column.physical_type() {
                PhysicalType::INT32 | PhysicalType::INT64 => Some(Self::Signed { scale: 0 }),
                PhysicalType::FLOAT | PhysicalType::DOUBLE => Some(Self::Float),
                PhysicalType::BYTE_ARRAY => Some(Self::Text),
                _ => None,
            },
            _ => None,
        }
    }
}

/// Returns the name of the type of `column` for an error message.
pub(super) fn describe_type(column: &ColumnDescriptor) -> String {
    match (column.converted_type(), column.logical_type_ref()) {
        _ if column.max_rep_level() > 0 => "LIST".to_owned(),
        (_, Some(LogicalType::Timestamp(_))) => "TIMESTAMP".to_owned(),
        (_, Some(LogicalType::Unknown)) => "NULL".to_owned(),
        (ConvertedType::NONE, Some(logical_type)) => format!("{logical_type:?}"),
        (ConvertedType::NONE, None) => column.physical_type().to_string(),
        (converted_type, _) => converted_type.to_string(),
    }
}

#[derive(Clone, Copy)]
pub(super) enum Value<'a> {
    Null,
    /// The number `unscaled` / 10^`scale`.
    Decimal {
        unscaled: i128,
        scale: u32,
    },
    /// A decimal whose unscaled value needs more than 128 bits.
    OversizedDecimal,
    Float {
        number: f64,
        mantissa_bits: u32,
    },
    Text(&'a [u8]),
}

impl<'a> Value<'a> {
    /// Decodes a decimal from big-endian two's complement `bytes`.
    fn decode_decimal(bytes: &[u8], scale: u32) -> Self {
        let Some((&first_byte, other_bytes)) = bytes.split_first() else {
            return Self::Null;
        };
        let append_byte = |number: i128, &byte| Some(number.checked_mul(256)? + i128::from(byte));
        (other_bytes
            .iter()
            .try_fold(first_byte.cast_signed().into(), append_byte))
        .map_or(Self::OversizedDecimal, |unscaled| Self::Decimal {
            unscaled,
            scale,
        })
    }

    /// Returns the id that the value represents exactly.
    pub fn to_id(self) -> Option<AccountId> {
        match self {
            Self::Null | Self::OversizedDecimal => None,
            Self::Decimal { unscaled, scale: 0 } => unscaled.try_into().ok(),
            Self::Decimal { unscaled, scale } => {
                let divisor = 10_i128.checked_pow(scale)?;
                (unscaled / divisor)
                    .try_into()
                    .ok()
                    .filter(|_| unscaled % divisor == 0)
            }
            Self::Float {
                number,
                mantissa_bits,
            } => Some(number as u64).filter(|&id| id as f64 == number && id < 1 << mantissa_bits),
            Self::Text(text) => parse_id(text),
        }
    }

    pub fn to_number(self) -> Option<f64> {
        match self {
            Self::Null | Self::OversizedDecimal => None,
            Self::Decimal { unscaled, scale } => Some(match self.to_id() {
                Some(id) => id as f64,
                None => unscaled as f64 / 10_f64.powf(scale.into()),
            }),
            Self::Float { number, .. } => Some(number).filter(|number| !number.is_nan()),
            Self::Text(text) => parse_number(text),
        }
    }

    /// Returns the value as a field of a text file.
    pub fn to_text(self) -> Cow<'a, [u8]> {
        match self {
            Self::Text(text) => text.into(),
            _ => (self.to_number())
                .map_or_else(Cow::default, |it| it.to_string().into_bytes().into()),
        }
    }

    /// Explains why this value of the column `role` is not an id.
    pub fn describe_invalid_id(self, role: &str) -> String {
        let description = match self {
            Self::Text(text) => return describe_invalid_id(role, text),
            Self::Null => "null".to_owned(),
            Self::OversizedDecimal => "a decimal of more than 38 digits".to_owned(),
            Self::Decimal { unscaled, scale: 0 } => unscaled.to_string(),
            Self::Decimal { unscaled, scale } => format!("{unscaled}e-{scale}"),
            Self::Float {
                number,
                mantissa_bits,
            } if number > 0.0 && number.fract() == 0.0 => format!(
                "{number:e}; this floating-point type rounds ids from 2^{mantissa_bits}, so export the \
                 original ids as integers or text"
            ),
            Self::Float { number, .. } => format!("{number:?}"),
        };
        format!("{role} must be an unsigned 64-bit integer, got {description}")
    }
}

/// The values that are not null.
enum PhysicalValues {
    Int32(Vec<i32>),
    Int64(Vec<i64>),
    Float(Vec<f32>),
    Double(Vec<f64>),
    Bytes(Vec<ByteArray>),
}

/// One column of consecutive rows.
pub(super) struct ColumnValues {
    value_type: ValueType,
    values: PhysicalValues,
    /// One for each row, which is null if its level is below `max_definition_level`.
    definition_levels: Vec<i16>,
    max_definition_level: i16,
}

impl ColumnValues {
    /// Reads the next `row_count` rows of `column` from `reader`.
    pub fn read(
        reader: &mut ColumnReader,
        column: &ColumnDescriptor,
        row_count: usize,
    ) -> Result<Self> {
        use ColumnReader::*;
        use PhysicalValues::*;
        let mut definition_levels = Vec::new();
        let levels = &mut definition_levels;
        let values = match reader {
            Int32ColumnReader(reader) => Some(Int32(read_values(reader, row_count, levels)?)),
            Int64ColumnReader(reader) => Some(Int64(read_values(reader, row_count, levels)?)),
            FloatColumnReader(reader) => Some(Float(read_values(reader, row_count, levels)?)),
            DoubleColumnReader(reader) => Some(Double(read_values(reader, row_count, levels)?)),
            ByteArrayColumnReader(reader) => Some(Bytes(read_values(reader, row_count, levels)?)),
            FixedLenByteArrayColumnReader(reader) => {
                let arrays = read_values(reader, row_count, levels)?;
                Some(Bytes(arrays.into_iter().map(ByteArray::from).collect()))
            }
            BoolColumnReader(_) | Int96ColumnReader(_) => None,
        };
        let (Some(values), Some(value_type)) = (values, ValueType::from_column(column)) else {
            bail!("the type {} cannot hold ids", describe_type(column));
        };
        // A required column stores no levels.
        definition_levels.resize(row_count, 0);
        Ok(Self {
            value_type,
            values,
            definition_levels,
            max_definition_level: column.max_def_level(),
        })
    }

    /// Fails if an integer lies outside the bounds in `statistics`. Most writers store no checksums,
    /// so only this can reveal a changed value.
    pub fn check_bounds(&self, statistics: Option<&Statistics>) -> Result<()> {
        let is_unsigned = self.value_type == ValueType::Unsigned;
        // Writers of the deprecated bounds disagree on their order.
        let statistics = statistics.filter(|it| !it.is_min_max_deprecated());
        // Flipping the sign bit gives unsigned values the order of signed ones.
        let is_within_bounds = match (&self.values, statistics) {
            (PhysicalValues::Int32(values), Some(Statistics::Int32(bounds))) => {
                are_within_bounds(values, bounds, if is_unsigned { i32::MIN } else { 0 })
            }
            (PhysicalValues::Int64(values), Some(Statistics::Int64(bounds))) => {
                are_within_bounds(values, bounds, if is_unsigned { i64::MIN } else { 0 })
            }
            _ => true,
        };
        ensure!(
            is_within_bounds,
            "a value lies outside the bounds of its column's statistics, so the file is corrupt"
        );
        Ok(())
    }

    /// Returns the value of each row.
    pub fn iter(&self) -> impl Iterator<Item = Value<'_>> {
        let mut value_count = 0;
        self.definition_levels.iter().map(move |&level| {
            if level != self.max_definition_level {
                return Value::Null;
            }
            value_count += 1;
            self.get_value(value_count - 1).unwrap_or(Value::Null)
        })
    }

    fn get_value(&self, index: usize) -> Option<Value<'_>> {
        use PhysicalValues::*;
        use ValueType::Signed;
        let to_decimal = |unscaled: i128, scale| Value::Decimal { unscaled, scale };
        let to_float = |number: f64, mantissa_bits| Value::Float {
            number,
            mantissa_bits,
        };
        Some(match (&self.values, self.value_type) {
            (Int32(values), Signed { scale }) => to_decimal((*values.get(index)?).into(), scale),
            (Int64(values), Signed { scale }) => to_decimal((*values.get(index)?).into(), scale),
            (Int32(values), _) => to_decimal(values.get(index)?.cast_unsigned().into(), 0),
            (Int64(values), _) => to_decimal(values.get(index)?.cast_unsigned().into(), 0),
            (Float(values), _) => to_float((*values.get(index)?).into(), f32::MANTISSA_DIGITS),
            (Double(values), _) => to_float(*values.get(index)?, f64::MANTISSA_DIGITS),
            (Bytes(values), Signed { scale }) => {
                Value::decode_decimal(values.get(index)?.data(), scale)
            }
            (Bytes(values), _) => Value::Text(values.get(index)?.data().trim_ascii()),
        })
    }
}

fn are_within_bounds<T: Copy + Ord + BitXor<Output = T>>(
    values: &[T],
    bounds: &ValueStatistics<T>,
    sign_mask: T,
) -> bool {
    (bounds.min_opt().zip(bounds.max_opt())).is_none_or(|(&min, &max)| {
        let range = min ^ sign_mask..=max ^ sign_mask;
        values
            .iter()
            .all(|&value| range.contains(&(value ^ sign_mask)))
    })
}

fn read_values<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    row_count: usize,
    definition_levels: &mut Vec<i16>,
) -> Result<Vec<T::T>> {
    let mut values = Vec::with_capacity(row_count);
    let (read_count, ..) =
        reader.read_records(row_count, Some(definition_levels), None, &mut values)?;
    ensure!(
        read_count == row_count,
        "a column has fewer rows than its row group declares"
    );
    Ok(values)
}
