import assert from "node:assert/strict";
import { test } from "node:test";
import { blockOf, matcher, plainlyMeant, wordsOf } from "../src/model/search";

const itemsOf = (names) => names.map((name) => (name.name ? name : { name, label: name }));
const found = (names, query) =>
  itemsOf(names).filter(({ name, label }) => matcher(query)(wordsOf(`${name} ${label}`)));
const enter = (names, query) => plainlyMeant(found(names, query), query)?.name;
const upTo = (last) => Array.from({ length: last }, (_, place) => place + 1);
const padded = (number, width) => String(number).padStart(width, "0");
const rooms = upTo(2).flatMap((room) => upTo(12).map((mon) => `room${room}-mon${padded(mon, 2)}`));

test("Enter takes what is plainly meant, and nothing otherwise", () => {
  const parks = ["park-cam-a", "park-cam-b", "park-cam-c"];
  const wide = { name: "cam3", label: "Wide 3" };
  for (const [names, query, meant] of [
    [rooms, "room2 2", "room2-mon02"],
    [rooms, "2 1", "room2-mon01"],
    [rooms, "mon 2 room 1", "room1-mon02"],
    [rooms, "mon2", undefined],
    [rooms, "room2", undefined],
    [rooms, " ", undefined],
    [parks, "park c", "park-cam-c"],
    [parks, "park", undefined],
    [["studio-a-cam1", "studio-b-cam2"], "studio a cam 2", undefined],
    [["studio-a-cam1", "studio-b-cam2"], "a 2", undefined],
    [["studio-a-cam1", "studio-b-cam2"], "studio c 2", undefined],
    [["studio-a-cam1", "studio-b-cam2"], "b 2", "studio-b-cam2"],
    [["カメラ１０", "カメラ２"], "カメラ１", undefined],
    [["カメラ１０", "カメラ２"], "カメラ2", "カメラ２"],
    [["كاميرا ١٠"], "كاميرا ١", undefined],
    [["park-cam1", "park-cam2"], "park 2", "park-cam2"],
    [["venue1-cam2"], "venue 2", undefined],
    [["cam10"], "cam1", undefined],
    [["cam1", "steadicam1", "venue1-cam1"], "cam 1", "cam1"],
    [["cam1", "cam01"], "cam01", "cam01"],
    [["cam1", "cam01"], "cam001", undefined],
    [["cam4", wide], "cam3 wide", "cam3"],
    [["cam4", wide], "3 3", undefined],
    [["Tromsø", "Łódź"], "tromso", "Tromsø"],
    [["Tromsø", "Łódź"], "lodz", "Łódź"],
    [["Straße 1", "Straße 2"], "strasse 2", "Straße 2"],
    [["Камера 1", "Камера 2"], "кам 2", "Камера 2"],
  ])
    assert.equal(enter(names, query), meant, query);
});

test("a block is selected by its prefix", () => {
  const wall = upTo(2000).map((number) => `mon${padded(number, 4)}`);
  const block = (query) => blockOf(found(wall, query), query).map(({ name }) => name);
  assert.deepEqual(block("mon05"), wall.slice(499, 599));
  assert.deepEqual(block("mon15"), wall.slice(1499, 1599));
  assert.deepEqual(block("mon00005"), ["mon0005"]);
});

test("a block of several words has only the names in which they fit together", () => {
  const block = (names, query) => blockOf(found(names, query), query).map(({ name }) => name);
  assert.deepEqual(block(rooms, "room 2"), rooms.slice(12));
  assert.deepEqual(block(rooms, "room2 mon1"), rooms.slice(21));
  assert.deepEqual(block(["gal-a-mon1", "gal-a-mon2", "gal-b-mon1"], "gal a"), ["gal-a-mon1", "gal-a-mon2"]);
});

function drawing(seed) {
  let state = seed * 7919;
  const below = (limit) => (state = (state * 48271) % 2147483647) % limit;
  const shuffled = (list) =>
    list
      .map((each) => [below(1e9), each])
      .sort(([a], [b]) => a - b)
      .map(([, each]) => each);
  return { below, oneOf: (list) => list[below(list.length)], shuffled };
}

/** Names such as venue2-cam01, with gaps, each with the numbers that it stands for. No word holds another's start. */
function drawPlant({ below, oneOf, shuffled }) {
  const words = shuffled(["venue", "cam", "iso", "floor", "gallery"]).slice(0, 2 + below(2));
  const [width, joint, gap] = [1 + below(3), oneOf(["-", "_", ".", " "]), oneOf(["", "-"])];
  const all = words.reduce(
    (counted) => upTo(oneOf([2, 3, 12])).flatMap((next) => counted.map((numbers) => [...numbers, next])),
    [[]],
  );
  const nameOf = (numbers) => words.map((word, at) => word + gap + padded(numbers[at], width)).join(joint);
  const kept = all.filter((_, place) => place === 0 || below(4) > 0).slice(0, 200);
  return { words, all, kept, nameOf, names: shuffled(kept.map(nameOf)) };
}

test("however a name is shortened, Enter picks it if only it fits, and never another", () => {
  let picked = 0;
  for (const seed of upTo(150)) {
    const draw = drawing(seed);
    const { words, all, kept, nameOf, names } = drawPlant(draw);
    for (let turn = 0; turn < 12; turn++) {
      const wanted = draw.oneOf(all); // which the plant may lack
      const places = [...words.keys()];
      const worded = draw.below(3) > 0;
      const typed = worded ? draw.shuffled(places).slice(draw.below(2)) : places;
      const bare = typed.length === places.length ? typed.at(-1) : undefined; // the one number that is left
      const query = typed
        .map((at) => {
          const number = padded(wanted[at], 1 + draw.below(3));
          if (!worded || (at === bare && draw.below(2))) return number;
          return `${words[at].slice(0, 3 + draw.below(5))} ${number}`;
        })
        .join(" ");
      const fits = kept.filter((numbers) => typed.every((at) => numbers[at] === wanted[at]));
      const meant = fits.length === 1 ? nameOf(fits[0]) : undefined;
      assert.equal(enter(names, query), meant, `seed ${seed}: ${query}`);
      if (meant) picked += 1;
    }
  }
  assert.ok(picked > 500);
});
