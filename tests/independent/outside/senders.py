"""ffmpeg and GStreamer, playing files in which every picture and sample says whose it is, and which."""

import struct
import subprocess
import time

from ..payload import PICTURE_BYTES
from ..plant import Plant

# In the order of their ports. A guest is connected by IS-05, to its own room.
NAMES = ("ffmpeg-feed", "gst-feed", "ffmpeg-room1", "gst-room1", "ffmpeg-room2", "gst-room2")
SAMPLES = 1920  # in a frame


def picture(sender: int, number: int) -> bytes:
    return b"GUEST%d%010d" % (sender, number) * (PICTURE_BYTES // 16)


def sound(sender: int, first: int, count: int) -> bytes:
    """Each three samples are the sender's mark, and the two halves of their own number."""
    groups = range(first // 3, (first + count) // 3 + 1)
    data = b"".join(struct.pack(">3H", 0x7000 | sender, group >> 14, group & 0x3FFF) for group in groups)
    return data[first % 3 * 2:][:count * 2]


def decode(level: int, data: bytes) -> tuple[str, int] | None:
    """The sender, and the number of the sample that was captured first, if every byte is right."""
    if level == 0:
        if data[:5] != b"GUEST" or not data[5:16].isdigit():
            return None
        sender, number = int(data[5:6]), int(data[6:16])
        return (NAMES[sender], number * SAMPLES) if data == picture(sender, number) else None
    for skip in range(3):
        mark, high, low = struct.unpack_from(">3H", data, skip * 2)
        sender, first = mark - 0x7000, (high << 14 | low) * 3 - skip
        if 0 <= sender < len(NAMES) and data == sound(sender, first, SAMPLES):
            return NAMES[sender], first
    return None


class Senders:
    def __init__(self, plant: Plant, base_port: int, seconds: int) -> None:
        self.plant, self.base_port = plant, base_port
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        heard = sound(0, 0, seconds * 25 * SAMPLES)
        for index, name in enumerate(NAMES):
            pictures = b"".join(picture(index, number) for number in range(seconds * 25))
            (plant.folder / f"{name}.video").write_bytes(pictures)
            own = bytearray(heard)
            own[1::6] = bytes([index]) * (len(own) // 6)
            (plant.folder / f"{name}.audio").write_bytes(own)

    def port(self, name: str, level: int) -> int:
        return self.base_port + 4 * NAMES.index(name) + 2 * level

    def start(self, name: str) -> None:
        """With the options of docs/ffmpeg-gstreamer.md."""
        file, video, audio = self.plant.folder / name, self.port(name, 0), self.port(name, 1)
        rtp = f"-f rtp -start_time_realtime {time.time_ns() // 1000} -payload_type"
        ffmpeg = f"""ffmpeg -nostdin -v warning
            -f rawvideo -pix_fmt uyvy422 -s 32x18 -r 25 -i {file}.video
            -f s16be -ar 48000 -ac 1 -i {file}.audio
            -map 0 -vf realtime -c:v rawvideo {rtp} 96 rtp://127.0.0.1:{video}?localaddr=127.0.0.1
            -map 1 -af asetnsamples=240,arealtime -c:a pcm_s16be
            {rtp} 97 rtp://127.0.0.1:{audio}?localaddr=127.0.0.1"""
        gstreamer = f"""gst-launch-1.0 -q
            filesrc location={file}.video ! rawvideoparse format=uyvy width=32 height=18 framerate=25/1
            ! rtpvrawpay pt=96 timestamp-offset=0 ! udpsink host=127.0.0.1 port={video}
            filesrc location={file}.audio blocksize=480
            ! rawaudioparse pcm-format=s16be sample-rate=48000 num-channels=1
            ! rtpL16pay pt=97 min-ptime=5000000 max-ptime=5000000 timestamp-offset=0
            ! udpsink host=127.0.0.1 port={audio}"""
        command = ffmpeg if name.startswith("ffmpeg") else gstreamer
        # The plant runs at real-time priority where it may, and would otherwise starve its own senders.
        urgent = ["chrt", "--rr", "1"]
        allowed = subprocess.run([*urgent, "true"], capture_output=True).returncode == 0
        self.running[name] = self.plant.spawn(name, urgent * allowed + command.split())

    def stop(self, name: str) -> None:
        self.running[name].kill()
        self.running[name].wait()

    def sdp(self, name: str, level: int) -> str:
        port = self.port(name, level)
        video = [
            f"m=video {port} RTP/AVP 96",
            "a=rtpmap:96 raw/90000",
            "a=fmtp:96 sampling=YCbCr-4:2:2; width=32; height=18; exactframerate=25; depth=8",
        ]
        audio = [f"m=audio {port} RTP/AVP 97", "a=rtpmap:97 L16/48000/1", "a=ptime:5"]
        head = ["v=0", "o=- 1 1 IN IP4 127.0.0.1", f"s={name}", "c=IN IP4 127.0.0.1", "t=0 0"]
        return "\r\n".join([*head, *(audio if level else video), ""])
