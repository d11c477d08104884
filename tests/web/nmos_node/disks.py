"""What a node has confirmed outlasts its restart, though its disk has refused writes."""
import contextlib
import itertools
import unittest
from typing import Any, Iterator

from known_issue import known_issue
from nmos_plant import NOW, PlantTest, packets, request
from pairs import counting
from restarts import WithFeed, delay_of
from running_plant import wait_until

LATER = {"mode": "activate_scheduled_relative", "requested_time": "3600:0"}


class FailingDisk(PlantTest):
    @contextlib.contextmanager
    def unwritable(self, file: str) -> Iterator[None]:
        """A folder stands where the file's draft is made. As on a full disk, the file can be removed."""
        draft = self.plant.dir / f"{file}.new"

        def blocked() -> bool:
            with contextlib.suppress(FileExistsError):  # a write is under way
                draft.mkdir(parents=True)
            return draft.is_dir()

        wait_until(blocked, "writes fail")
        try:
            yield
        finally:
            draft.rmdir()


class StagedValues(FailingDisk):
    def stage(self, receiver: str, sender: str, expected: int = 200) -> Any:
        return self.patch(receiver, {"sender_id": self.to(sender)["sender_id"]}, expected)

    def schedule(self, destination: str) -> tuple[str, str]:
        receiver = self.receiver(f"{destination} audio")
        sender = self.patch(receiver, self.to("cam2 audio", LATER), 202)["sender_id"]
        copy = self.plant.dir / "staged/out"
        wait_until(lambda: copy.exists() and receiver.split("/")[-1] in copy.read_text(), "it is written")
        return receiver, sender

    def lock(self, destination: str, receiver: str) -> None:
        self.assertEqual(self.plant.fabric("lock", destination, "--reason", "on air").returncode, 0)
        wait_until(lambda: self.get(receiver + "/staged")["activation"]["mode"] is None, "it is stopped")

    def test_a_patch_that_cannot_be_written_is_refused_and_never_acts(self) -> None:
        receiver = self.receiver("mon1 video")
        kept = self.stage(receiver, "cam2 video")
        with self.unwritable("staged/out"):
            self.assertIn("disk", self.stage(receiver, "cam1 video", 503)["error"])
            self.assertEqual(self.get(receiver + "/staged"), kept)
        self.stage(self.receiver("mon2 video"), "cam2 video")
        self.assertEqual(self.staged_after_a_restart(receiver), kept)
        self.assertEqual(self.patch(receiver, {"activation": NOW})["sender_id"], kept["sender_id"])

    def test_an_activation_needs_no_disk(self) -> None:
        with self.unwritable("staged/out"):
            self.patch(self.receiver("single audio"), self.to("cam2 audio"))

    def test_a_read_that_fails_once_discards_nothing(self) -> None:
        receiver, copy = self.receiver("air video"), self.plant.dir / "staged/out"
        kept = self.stage(receiver, "cam2 video")
        aside = copy.rename(copy.with_suffix(".aside"))
        copy.mkdir()
        self.restart("out")
        wait_until(lambda: "cannot read" in str(request("GET", receiver + "/staged")), "it says so")
        copy.rmdir()
        aside.rename(copy)
        self.assertEqual(self.get(receiver + "/staged"), kept)

    def test_those_of_an_activation_that_an_operator_has_stopped_are_kept(self) -> None:
        receiver, sender = self.schedule("mon1")
        self.lock("mon1", receiver)
        self.assertEqual(self.staged_after_a_restart(receiver)["sender_id"], sender)

    def test_so_they_are_if_the_node_restarted_while_it_was_scheduled(self) -> None:
        receiver, sender = self.schedule("mon2")
        self.assertEqual(self.staged_after_a_restart(receiver)["activation"]["mode"], LATER["mode"])
        self.lock("mon2", receiver)
        self.assertEqual(self.get(receiver + "/staged")["sender_id"], sender)
        self.assertEqual(self.staged_after_a_restart(receiver)["sender_id"], sender)


class AudioDelays(FailingDisk, WithFeed):
    def setUp(self) -> None:
        self.copy = self.plant.dir / "delays/in"
        self.enterContext(counting(("127.0.0.1", self.feed)))
        self.plant.take("speaker", "feed", force=True)
        self.set_delay(600)
        self.wait_for_copy(600)

    def delays(self) -> Iterator[int | None]:
        return map(delay_of, packets(self.outputs["audio"]))

    def set_delay(self, samples: int) -> None:
        put = ("PUT", "/api/v1/sources/feed/audio-delay", {"delay": f"{samples / 48}ms"})
        self.assertEqual(self.plant.call(*put)[0], 200)
        self.assertIn(samples, self.delays())

    def heard_from_a_new_run(self) -> set[int | None]:
        """For 5 s after what the last run sent has run out. None is silence."""
        delays = self.delays()
        self.start_again("in")
        self.assertIn(None, delays)
        return set(itertools.islice(delays, 1000, 6000))

    def test_a_write_that_failed_is_made_again(self) -> None:
        with self.unwritable("delays/in"):
            self.set_delay(1200)
        self.wait_for_copy(1200)
        with self.without_registry():
            self.assertLessEqual(self.heard_from_a_new_run(), {None, 1200})
            self.assertIn(1200, self.delays())

    def test_a_node_that_could_not_keep_its_delay_is_silent_until_it_hears_of_it(self) -> None:
        with self.unwritable("delays/in"):
            self.set_delay(1200)
            wait_until(lambda: not self.copy.exists(), "the old copy is gone")
            with self.without_registry():
                self.assertEqual(self.heard_from_a_new_run(), {None})
            self.assertEqual(next(filter(None, self.delays())), 1200)

    def test_so_is_one_with_an_empty_disk(self) -> None:
        self.copy.unlink()
        with self.without_registry():
            self.assertEqual(self.heard_from_a_new_run(), {None})
        self.assertIn(600, self.delays())

    def test_an_old_copy_never_plays_while_the_registry_is_in_reach(self) -> None:
        old = self.copy.read_bytes()
        self.set_delay(1200)
        self.wait_for_copy(1200)
        self.copy.write_bytes(old)
        delays = self.delays()
        self.start_again("in")
        self.assertNotIn(600, set(itertools.islice(delays, 6000)))
        self.assertIn(1200, self.delays())

    @known_issue("the old delay plays")
    def test_known_issue_a_disk_that_comes_back_with_an_old_copy(self) -> None:
        old = self.copy.read_bytes()
        self.set_delay(1200)
        self.wait_for_copy(1200)
        self.copy.write_bytes(old)
        with self.without_registry():
            self.assertNotIn(600, self.heard_from_a_new_run(), "the old delay plays")


if __name__ == "__main__":
    unittest.main()
