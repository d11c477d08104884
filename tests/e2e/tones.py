"""Tells which tone each channel of a recording has."""
import array
import subprocess
from pathlib import Path

SAMPLE_RATE = 48_000


def last_tones(recording: Path, tracks: list[int]) -> list[int]:
    """In its last second, to the nearest 10 Hz, and 0 for silence. `tracks` gives each one's channels."""
    found = []
    for track, channels in enumerate(tracks):
        decode = ["ffmpeg", "-nostdin", "-i", str(recording), "-map", f"0:a:{track}", "-f", "s16le", "-"]
        samples = array.array("h", subprocess.run(decode, capture_output=True).stdout)
        for channel in range(channels):
            loud = [each > 0 for each in samples[channel::channels][-SAMPLE_RATE:] if abs(each) > 1000]
            found.append(round(sum(after and not before for before, after in zip(loud, loud[1:])), -1))
    return found
