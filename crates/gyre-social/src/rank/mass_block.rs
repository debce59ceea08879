//! A checkpoint record of one iteration's masses, which the store's thread encodes.

use gyre_dataflow::DecodeError;
use gyre_dataflow::codec::{BitReader, BitWriter};

use super::changes::{MAX_ORDER, read_bounded};

/// The 16-bit mass that stands for any mass from this value on.
pub(super) const LARGE: u16 = u16::MAX;

/// Returns the order at which the exponential Golomb codes of `values` are about the shortest.
fn select_order(values: impl ExactSizeIterator<Item = u64>) -> u32 {
    let count = values.len().max(1) as u64;
    let bit_count: u64 = values
        .map(|value| u64::from(u64::BITS - value.leading_zeros()))
        .sum();
    ((bit_count.saturating_sub(count / 2) / count) as u32).min(MAX_ORDER)
}

/// The masses of consecutive indexes.
pub(super) struct MassBlock {
    pub masses: Vec<u16>,
    /// The true value of each element of `masses` that is [`LARGE`].
    pub large_masses: Vec<u64>,
}

impl MassBlock {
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
