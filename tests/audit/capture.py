"""Measures control latency from the frames in a pcap file, independently of the deliveries table."""

import struct
from collections.abc import Iterator
from pathlib import Path

NANOSECOND_MAGIC = 0xA1B23C4D
FILE_HEADER_SIZE = 24
PACKET_HEADER = struct.Struct("<IIII")
# A VLAN-tagged Ethernet header, then the topic, source and cycle of docs/wire-format.md.
FRAME_HEADER = struct.Struct("<18x5xBH16xq")
SAMPLE_TOPIC = 0


def read_sample_arrivals(path: Path) -> Iterator[tuple[int, int, float]]:
    """Yields the cycle, source and arrival time in microseconds of each sample frame."""
    data = path.read_bytes()
    if struct.unpack_from("<I", data)[0] != NANOSECOND_MAGIC:
        raise ValueError(f"{path} is not a little-endian pcap file with nanosecond timestamps")
    offset = FILE_HEADER_SIZE
    while offset < len(data):
        seconds, nanoseconds, size, _ = PACKET_HEADER.unpack_from(data, offset)
        topic, source, cycle = FRAME_HEADER.unpack_from(data, offset + PACKET_HEADER.size)
        if topic == SAMPLE_TOPIC:
            yield cycle, source, seconds * 1e6 + nanoseconds / 1e3
        offset += PACKET_HEADER.size + size
