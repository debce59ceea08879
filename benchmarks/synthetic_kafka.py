"""Kafka-protocol brokers whose topic grows with the clock, so that no producer needs a core.

They follow Apache Kafka's rules for waiting fetches and for the byte limits of a fetch.
"""

import contextlib
import functools
import gzip
import multiprocessing
import socket
import struct
import threading
import time
from dataclasses import dataclass, field
from multiprocessing.sharedctypes import Synchronized

TOPIC = "events"
TOPIC_ID = bytes(range(16))
PRODUCE, FETCH, LIST_OFFSETS, METADATA, API_VERSIONS = 0, 1, 2, 3, 18
# librdkafka infers the record format from the version of Produce.
MAX_VERSIONS = {PRODUCE: 3, FETCH: 4, LIST_OFFSETS: 2, METADATA: 12, API_VERSIONS: 0}
UNSUPPORTED_VERSION = 35
LATEST_TIMESTAMP = -1
# A topic repeats this many record batches. Their checksums do not cover the offset.
DISTINCT_BATCH_COUNT = 8


def encode_string(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


def encode_array(items: list[bytes]) -> bytes:
    return b"".join([struct.pack(">i", len(items)), *items])


def encode_compact(items: bytes | list[bytes]) -> bytes:
    """Returns a string or an array in the encoding of the protocol's flexible versions."""
    contents = items if isinstance(items, bytes) else b"".join(items)
    return encode_unsigned_varint(len(items) + 1) + contents


def encode_varint(value: int) -> bytes:
    return encode_unsigned_varint(value << 1 ^ value >> 63)


def encode_unsigned_varint(value: int) -> bytes:
    output = bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*output, value])


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


# What precedes the array of partitions in requests and replies.
TOPIC_PREFIX = encode_array([encode_string(TOPIC)])


@dataclass
class Topic:
    ports: list[int]
    partition_count: int
    records_per_batch: int
    batch_interval_seconds: float
    is_compressed: bool
    # The monotonic time at which the topic starts to grow.
    start_time: float = 0
    # Shared by the processes of all brokers.
    metadata_request_count: "Synchronized[int]" = field(
        default_factory=lambda: multiprocessing.Value("q")
    )

    @functools.cached_property
    def batches(self) -> list[bytes]:
        return [self.encode_batch(index) for index in range(DISTINCT_BATCH_COUNT)]

    def encode_batch(self, batch_index: int) -> bytes:
        """Returns a record batch without its offset. Each record has one event."""
        records, count = bytearray(), self.records_per_batch
        for index in range(count):
            source, target = (10**8 + hash((batch_index, index, end)) % 10**8 for end in (0, 1))
            key = b"%d" % source
            value = b'{"type":"follow","source":%d,"target":%d}' % (source, target)
            fields = b"".join(encode_varint(len(field)) + field for field in (key, value))
            record = b"\0\0" + encode_varint(index) + fields + b"\0"
            records += encode_varint(len(record)) + record
        body = struct.pack(">hiqqqhii", self.is_compressed, count - 1, 1, 1, -1, -1, -1, count)
        body += gzip.compress(records) if self.is_compressed else records
        return struct.pack(">iibI", len(body) + 9, -1, 2, compute_crc32c(body)) + body

    def get_append_time(self, partition: int, batch_index: int) -> float:
        phase = partition / self.partition_count
        return self.start_time + (batch_index + phase) * self.batch_interval_seconds

    def count_batches(self, partition: int) -> int:
        elapsed_seconds = time.monotonic() - self.get_append_time(partition, -1)
        return max(0, int(elapsed_seconds / self.batch_interval_seconds))

    def describe_cluster(self) -> bytes:
        with self.metadata_request_count.get_lock():
            self.metadata_request_count.value += 1
        brokers = [
            struct.pack(">i", index) + encode_compact(b"127.0.0.1") + struct.pack(">ixx", port)
            for index, port in enumerate(self.ports)
        ]
        partitions = [
            struct.pack(">hiii3Bx", 0, index, index % len(self.ports), -1, 1, 1, 1)
            for index in range(self.partition_count)
        ]
        topic = bytes(2) + encode_compact(TOPIC.encode()) + TOPIC_ID + bytes(1)
        topic += encode_compact(partitions) + bytes(5)
        cluster = encode_compact(brokers) + encode_compact(b"cluster") + bytes(4)
        return bytes(5) + cluster + encode_compact([topic]) + bytes(1)

    def list_offsets(self, request: bytes) -> bytes:
        replies = []
        for partition, timestamp in struct.iter_unpack(">iq", request[9 + len(TOPIC_PREFIX) :]):
            batch_count = self.count_batches(partition) if timestamp == LATEST_TIMESTAMP else 0
            offset = batch_count * self.records_per_batch
            replies.append(struct.pack(">ihqq", partition, 0, -1, offset))
        return bytes(4) + TOPIC_PREFIX + encode_array(replies)

    def fetch_records(self, request: bytes) -> bytes:
        _, max_wait_ms, _, max_bytes = struct.unpack_from(">iiii", request)
        fetches = list(struct.iter_unpack(">iqi", request[21 + len(TOPIC_PREFIX) :]))
        count = self.records_per_batch
        ready_time = min(self.get_append_time(fetch[0], fetch[1] // count) for fetch in fetches)
        time.sleep(max(0, min(ready_time - time.monotonic(), max_wait_ms / 1000)))
        replies, total_bytes = [], 0
        for partition, offset, max_partition_bytes in fetches:
            batch_count, records = self.count_batches(partition), bytearray()
            byte_limit = min(max_bytes, total_bytes + max_partition_bytes)
            for index in range(offset // count, batch_count):
                batch = self.batches[(partition + index) % DISTINCT_BATCH_COUNT]
                if total_bytes > 0 and total_bytes + 8 + len(batch) > byte_limit:
                    break
                records += struct.pack(">q", index * count) + batch
                total_bytes += 8 + len(batch)
            end = batch_count * count
            header = struct.pack(">ihqqii", partition, 0, end, end, 0, len(records))
            replies.append(header + records)
        return bytes(4) + TOPIC_PREFIX + encode_array(replies)

    def answer_request(self, request: bytes) -> bytes:
        api_key, version, _, client_id_length = struct.unpack_from(">hhih", request)
        if api_key == API_VERSIONS:
            versions = [struct.pack(">hhh", key, 0, last) for key, last in MAX_VERSIONS.items()]
            return struct.pack(">h", UNSUPPORTED_VERSION if version else 0) + encode_array(versions)
        if api_key == METADATA:
            return self.describe_cluster()
        handler = {FETCH: self.fetch_records, LIST_OFFSETS: self.list_offsets}[api_key]
        return handler(request[10 + client_id_length :])


def serve_client(topic: Topic, connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with connection, connection.makefile("rb") as reader, contextlib.suppress(ConnectionError):
        while request := reader.read(int.from_bytes(reader.read(4), "big")):
            correlation_id, reply = request[4:8], topic.answer_request(request)
            connection.sendall(struct.pack(">i", 4 + len(reply)) + correlation_id + reply)


def run_broker(topic: Topic, listener: socket.socket) -> None:
    while True:
        threading.Thread(target=serve_client, args=(topic, listener.accept()[0])).start()
