//! Entry points that let a fuzzer reach the wire decoders.

use super::frame::{FrameDecoder, MAGIC, WIRE_VERSION};
use super::packet::{Handshake, Packet, Record, decode_record};

/// Decodes `data` as the bytes after a connection's preamble, which arrive in small pieces.
pub fn decode_frames(data: &[u8]) {
    let mut decoder = FrameDecoder::new(1024);
    decoder.push_input(&[&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat());
    let mut decoded_byte_count = 0;
    for chunk in data.chunks(7) {
        decoder.push_input(chunk);
        while let Some(result) = decoder.next_record().transpose() {
            let Ok(record) = result else { return };
            decoded_byte_count += record.len();
            assert!(record.len() <= 1024 && decoded_byte_count <= data.len());
        }
    }
}

/// Decodes `data` as a handshake and as a packet. A valid packet must survive a round trip.
pub fn decode_packet(data: &[u8]) {
    _ = decode_record::<Handshake>(data);
    _ = decode_record::<Record>(data);
    if let Ok((packet, _)) = postcard::take_from_bytes::<Packet>(data) {
        let encoded = postcard::to_vec(&packet).unwrap();
        let decoded: Packet = decode_record(&encoded).unwrap();
        assert_eq!(postcard::to_vec(&decoded).unwrap(), encoded);
    }
}
