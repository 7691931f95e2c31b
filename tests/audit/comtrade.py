"""A strict reader for COMTRADE records with analogue channels, one sample rate and a BINARY data file."""

import struct
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path

MISSING_VALUE = -32768
CHANNELS = ["Va", "Vb", "Vc", "Ia", "Ib", "Ic", "Efd", "Ifd"]


@dataclass
class Channel:
    unit: str
    multiplier: float


@dataclass
class Record:
    """Times are microseconds since 1970. A row is the sample number, its time offset and one integer per channel."""

    device: str
    channels: dict[str, Channel]
    sample_rate_hz: float
    start_us: int
    trigger_us: int
    rows: list[tuple[int, ...]]


def parse_time_us(fields: list[str]) -> int:
    time = datetime.strptime(",".join(fields), "%d/%m/%Y,%H:%M:%S.%f")
    return (time - datetime(1970, 1, 1)) // timedelta(microseconds=1)


def read_record(path: Path) -> Record:
    """Reads a .cfg and its .dat. Raises ValueError or OSError unless they are well formed and have every sample."""
    lines = [line.split(",") for line in path.read_bytes().decode("ascii").removesuffix("\r\n").split("\r\n")]
    (_, device, revision), counts, *remainder = lines
    channel_count = int(counts[0])
    if revision != "2013" or counts[1:] != [f"{channel_count}A", "0D"]:
        raise ValueError(f"{path}: unsupported revision {revision} or channel counts {counts}")
    channels = {name: Channel(unit, float(multiplier))
                for _, name, _, _, unit, multiplier, offset, _, _, _, _, _, _ in remainder[:channel_count]
                if float(offset) == 0}
    _, rate_count, (rate, sample_count), start, trigger, file_type, (time_factor,), _, _ = remainder[channel_count:]
    if list(channels) != CHANNELS:
        raise ValueError(f"{path}: the channels without an offset are {list(channels)}, not {CHANNELS}")
    layout = struct.Struct(f"<II{channel_count}h")
    data = path.with_suffix(".dat").read_bytes()
    if rate_count != ["1"] or file_type != ["BINARY"] or len(data) != int(sample_count) * layout.size:
        raise ValueError(f"{path}: {len(data)} bytes for {sample_count} samples, {file_type}, {rate_count} rates")
    rows = list(layout.iter_unpack(data))
    period = 1e6 / float(rate) / float(time_factor)
    for index, row in enumerate(rows):
        if row[0] != index + 1 or abs(row[1] - index * period) > 1:
            raise ValueError(f"{path}: row {index} has a wrong number or time: {row}")
    return Record(device, channels, float(rate), parse_time_us(start), parse_time_us(trigger), rows)
