//! The functions with which the common Kafka clients choose the partition of a key.

use std::ptr::{null, null_mut};

use rdkafka::bindings::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Partitioner {
    /// The default of the Java client.
    Murmur2,
    /// The default of librdkafka.
    Crc32,
    /// The default of Sarama.
    Fnv1a,
}

impl Partitioner {
    pub const ALL: [Self; 3] = [Self::Murmur2, Self::Crc32, Self::Fnv1a];

    /// Returns whether `key` can be in `partition` of `partition_count`. librdkafka's default selects a
    /// random partition for an empty key, and the others hash it.
    pub fn allows_partition(self, key: &[u8], partition_count: i32, partition: i32) -> bool {
        self == Self::Crc32 && key.is_empty()
            || self.select_partition(key, partition_count) == partition
    }

    /// Returns the partition of `key` among `partition_count`, which must be positive.
    pub fn select_partition(self, key: &[u8], partition_count: i32) -> i32 {
        let function = match self {
            Self::Murmur2 => rd_kafka_msg_partitioner_murmur2,
            Self::Crc32 => rd_kafka_msg_partitioner_consistent,
            Self::Fnv1a => rd_kafka_msg_partitioner_fnv1a,
        };
        let (bytes, length, opaque) = (key.as_ptr().cast(), key.len(), null_mut());
        // SAFETY: these three functions read only the key and the count.
        unsafe { function(null(), bytes, length, partition_count, opaque, opaque) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_follow_from_the_known_hashes() {
        for (partitioner, key, hash) in [
            (Partitioner::Murmur2, "foobar", -790_332_482 & 0x7fff_ffff),
            (Partitioner::Crc32, "123456789", 0xcbf4_3926),
            // Sarama takes the absolute value of the signed hash.
            (Partitioner::Fnv1a, "a", (1_i64 << 32) - 0xe40c_292c),
        ] {
            let partition = partitioner.select_partition(key.as_bytes(), 1000);
            assert_eq!(i64::from(partition), hash % 1000, "{partitioner:?}");
        }
    }
}
