"""Feeds as broadcasters take them, through a real plant: ffmpeg makes them, and judges what comes back."""
import re
import shlex
import statistics
import subprocess
import unittest

from media import free_ports
from running_plant import RunningPlant, wait_until
from with_ffmpeg import WithGateways

PLANT = """
house_rate = 25
formats.i = {{ width = 128, height = 72, depth = 10, interlaced = true }}
defaults.source = {{ node = "n", input_buffer = "800ms" }}
defaults.destination = {{ node = "n", link_offset = "500ms" }}
registry = [{{ name = "reg" }}]
router = [{{ name = "hub" }}]
node = [{{ name = "n" }}]
link = [{{ a = "hub", b = ["reg", "n"] }}]
source = [
  {{ name = "match", video = {{ format = "i", input = {0} }}, data.input = {1} }},
  {{ name = "voice", audio.input = {2} }},
]
destination = [
  {{ name = "world", route = "match", video = {{ format = "i", output = {3} }}, data.output = {4} }},
  {{ name = "radio", route = "voice", audio.output = {5} }},
]
gateway = [
  {{ name = "match-in", listen = {6}, source = "match" }},
  {{ name = "world-out", listen = {7}, destination = "world", sampling = "4:2:2", depth = 10, callers = 2 }},
  {{ name = "voice-in", listen = {8}, backup_listen = {9}, source = "voice" }},
  {{ name = "radio-out", listen = {10}, destination = "radio" }},
]
"""
RECORD = "-f data -raw_packet_size 1316 -i srt://127.0.0.1:{} -map 0 -c copy -flush_packets 1 -f data {}"


def with_captions(stream: bytes) -> bytes:
    """Each 25 pictures show HELLO and clear it, as CEA-608 in ATSC A/53's user data."""
    pairs = [b"\x14\x20", b"\x14\x70", b"HE", b"LL", b"O\0", b"\x14\x2f"] + [b"\0\0"] * 15
    pairs += [b"\x14\x2c"] + [b"\0\0"] * 3
    pictures = re.split(b"(?=\0\0\1[\x41\x65])", stream)
    for number in range(len(pictures) - 1):
        pair = bytes(byte | (bin(byte).count("1") + 1) % 2 << 7 for byte in pairs[number % 25])
        data = b"\xb5\0\x31GA94\3\x41\xff\xfc" + pair + b"\xff"
        pictures[number] += b"\0\0\1\6\4" + bytes([len(data)]) + data + b"\x80"
    return b"".join(pictures)


def section(table: int, flags: int, body: bytes) -> bytes:
    whole = bytes([table]) + (flags | len(body) + 4).to_bytes(2, "big") + body
    crc = 0xFFFFFFFF
    for byte in whole:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104C11DB7 if crc >> 31 else 0)
    return whole + crc.to_bytes(4, "big")


def with_splices(stream: bytes, first_ticks: int) -> bytes:
    """Each second, a break is announced for three seconds later, on the 13th picture of that second."""
    def packet(header: str, count: int, payload: bytes) -> bytes:
        return (bytes.fromhex(header) + bytes([0x10 | count % 16, 0]) + payload).ljust(188, b"\xff")

    listed = section(2, 0xB000, bytes.fromhex("0001c10000 e100 f006 050443554549 1be100f000 86e200f000"))
    out, pictures = [], 0
    for each in (stream[at:at + 188] for at in range(0, len(stream), 188)):
        if each[1:3] == b"\x41\0" and (pictures := pictures + 1) % 25 == 0:
            ticks = (0xFE << 32 | first_ticks + 3600 * (pictures + 87)).to_bytes(5, "big")
            head = bytes.fromhex("00 0000000000 ff fff00f 05 0000002a 7f cf")
            out.append(packet("474200", pictures // 25, section(0xFC, 0x3000, head + ticks + bytes(6))))
        out.append(packet("475000", each[3], listed) if each[1:3] == b"\x50\0" else each)
    return b"".join(out)


class ForBroadcasters(WithGateways):
    def setUp(self) -> None:
        super().setUp()
        self.ports = free_ports(11)
        (self.dir / "plant.toml").write_text(PLANT.format(*self.ports))
        self.plant = RunningPlant(self.dir / "plant.toml")
        self.addCleanup(self.plant.stop)

    def output_of(self, command: str) -> bytes:
        return subprocess.run(shlex.split(command), cwd=self.dir, capture_output=True).stdout

    def test_fields_captions_and_splices_reach_two_callers_in_ten_bits(self) -> None:
        # Each field is a little brighter than the one before, and 50 of them make a cycle.
        ramp = "color=s=128x72:r=50,geq=lum='20+4*mod(N,50)+15*sin(X*X)':cb=128:cr=128,interlace=lowpass=0"
        made = self.output_of(f'ffmpeg -f lavfi -i "{ramp}" -t 70 -c:v libx264 -flags +ildct -top 1 -qp 4 '
                              "-g 25 -bf 0 -threads 1 -f h264 -")
        (self.dir / "in.h264").write_bytes(with_captions(made))
        self.await_status("match-in", reason="nobody has called")
        feed = self.output_of("ffmpeg -framerate 25 -i in.h264 -c copy -bsf:v setts=ts=N*3600 -muxrate 800k "
                              "-muxdelay 0.1 -f mpegts -")
        (self.dir / "in.ts").write_bytes(with_splices(feed, first_ticks=18_000))
        self.ffmpeg(f"-re -f u8 -ar 100000 -i in.ts -f u8 srt://127.0.0.1:{self.ports[6]}")
        self.plant.wait_for("world", video="match")
        self.await_status("match-in", status="live")
        for count, file in enumerate(("a.ts", "b.ts"), 1):
            self.ffmpeg(RECORD.format(self.ports[7], file))
            self.await_status("world-out", connections=count)
        self.assertNotEqual(self.ffmpeg(RECORD.format(self.ports[7], "c.ts")).wait(), 0)
        for file in ("a.ts", "b.ts"):
            subtitles = f"ffmpeg -f lavfi -i movie={file}[out0+subcc] -map 0:s -f srt -"
            wait_until(lambda: self.output_of(subtitles).count(b"HELLO<") >= 3, "the captions come back")
            facts = self.output_of(f"ffprobe -show_streams {file}").decode()
            for fact in ("pix_fmt=yuv422p10le", "field_order=tt", "avg_frame_rate=25/1"):
                self.assertIn(fact, facts)
        fields = self.output_of("ffmpeg -i a.ts -vf separatefields,extractplanes=y,scale=1:1:flags=area "
                                "-vsync 0 -pix_fmt gray -f rawvideo -")
        rises = sum(2 <= after - before <= 7 for before, after in zip(fields, fields[1:]))
        self.assertGreater(rises, 0.6 * len(fields), list(fields))  # two fields in the wrong order never do

        def spliced() -> list[int]:
            """How bright the first field is, of each key frame at which a splice is timed."""
            told = re.findall(rb"\x47\x41\xf4.\0\xfc.{12}\x05\0\0\0\x2a\x7f\xcf.(....)",
                              (self.dir / "a.ts").read_bytes(), re.DOTALL)
            shown = subprocess.run(shlex.split("ffmpeg -copyts -i a.ts -vf field,format=yuv420p,showinfo "
                                               "-an -f null -"), cwd=self.dir, capture_output=True).stderr
            keys = dict(re.findall(rb"pts: *(\d+) .*iskey:1.*mean:\[(\d+)", shown))
            times = [b"%d" % int.from_bytes(each, "big") for each in told]
            return [int(keys[ticks]) for ticks in times if ticks in keys]

        self.assertIn(b"scte_35", self.output_of("ffprobe -show_streams a.ts"))
        wait_until(lambda: len(spliced()) >= 3, "splices fall on key frames")
        self.assertAlmostEqual(statistics.median(spliced()), 117, delta=4)  # that picture, or a field later

    def test_commentary_has_a_backup_and_goes_out_alone(self) -> None:
        def send(port: int, hertz: int) -> "subprocess.Popen[bytes]":
            return self.ffmpeg(f"-re -f lavfi -i sine={hertz}:r=48000 -c:a aac -f mpegts -pes_payload_size 0 "
                               f"srt://127.0.0.1:{port}")

        def last_pitch() -> int:
            sound = self.output_of("ffmpeg -i back.ts -ac 1 -af volume=4 -f s8 -")[-9600:]
            return round(sum(a >= 128 > b for a, b in zip(sound, sound[1:])) / 20) * 100

        self.await_status("voice-in", status="listening")
        main = send(self.ports[8], 400)
        self.await_status("voice-in", status="live", reason="its backup feed is not ready: nobody has called")
        send(self.ports[9], 900)
        self.ffmpeg(RECORD.format(self.ports[10], "back.ts"))
        wait_until(lambda: "reason" not in self.statuses()["voice-in"], "both feeds are whole")
        wait_until(lambda: last_pitch() == 400, "the main plays")
        main.kill()
        wait_until(lambda: last_pitch() == 900, "the backup plays")
        self.assertIn("plays its backup feed", self.plant.fabric("status", "--gateways", "voice-in").stdout)
        self.assertNotIn("radio-out", self.plant.fabric("status", "--gateways", "voice-in").stdout)
        self.await_status("radio-out", status="live")


if __name__ == "__main__":
    unittest.main()
