//! A checkpoint record of masses or ranks, which the store encodes.

use gyre_dataflow::DecodeError;
use gyre_dataflow::codec::{BitReader, BitWriter};

/// The greatest order of a code.
const MAX_ORDER: u32 = 32;

/// The 16-bit mass that stands for any mass from this value on.
pub(super) const LARGE: u16 = u16::MAX;

/// Returns the order at which the exponential Golomb codes of `values` are about the shortest.
#[inline]
pub(super) fn select_order(values: impl ExactSizeIterator<Item = u64>) -> u32 {
    let count = values.len().max(1) as u64;
    let bit_count: u64 = values
        .map(|value| u64::from(u64::BITS - value.leading_zeros()))
        .sum();
    ((bit_count.saturating_sub(count / 2) / count) as u32).min(MAX_ORDER)
}

fn read_bounded(reader: &mut BitReader, max_value: u32) -> Result<u32, DecodeError> {
    match reader.read_code(0)? {
        value if value <= max_value.into() => Ok(value as u32),
        value => Err(DecodeError::new(format!(
            "header field {value} exceeds {max_value}"
        ))),
    }
}

/// The masses of consecutive indexes.
pub(super) struct MassBlock {
    pub masses: Vec<u16>,
    /// The true value of each element of `masses` that is [`LARGE`].
    pub large_masses: Vec<u64>,
}

impl MassBlock {
    /// Iterates over the true values.
    pub fn iterate_masses(&self) -> impl Iterator<Item = u64> {
        let mut large_masses = self.large_masses.iter();
        self.masses.iter().map(move |&mass| match mass {
            LARGE => *large_masses.next().expect("each large mass is stored"),
            _ => mass.into(),
        })
    }

    /// Returns the codes of the length, the order, `masses` and `large_masses`.
    pub fn encode(&self) -> Vec<u8> {
        let order = select_order(self.masses.iter().step_by(16).map(|&mass| mass.into()));
        let mut bytes = Vec::with_capacity(self.masses.len());
        let mut writer = BitWriter::new(&mut bytes);
        writer.write_code(self.masses.len() as u64, 0);
        writer.write_code(order.into(), 0);
        writer.write_codes(&self.masses, order);
        for &mass in &self.large_masses {
            writer.write_code(mass, order);
        }
        drop(writer);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = BitReader::new(bytes);
        let mut masses = vec![0; read_bounded(&mut reader, u16::MAX.into())? as usize];
        let order = read_bounded(&mut reader, MAX_ORDER)?;
        for mass in &mut masses {
            *mass = u16::try_from(reader.read_code(order)?).map_err(DecodeError::new)?;
        }
        let large_count = masses.iter().filter(|&&mass| mass == LARGE).count();
        let mut large_masses = vec![0; large_count];
        for mass in &mut large_masses {
            *mass = reader.read_code(order)?;
        }
        Ok(Self {
            masses,
            large_masses,
        })
    }
}
