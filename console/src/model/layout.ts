// Where the map puts each process: sources on the left, and each hop one column further right.
import { at, present, type Plant } from "./plant";

export interface Place {
  column: number;
  share: number; // of the height, from the top
}

export interface Layout {
  places: Place[];
  columns: number;
  tallest: number; // the most rows in a column, gaps between sites included
}

const SITE_GAP = 0.5;

function depths(plant: Plant): number[] {
  const depth = plant.processes.map(() => Infinity);
  const queue = [...new Set(present(plant.flows).map((flow) => flow.node))];
  for (const id of queue) depth[id] = 0;
  for (const id of queue) {
    for (const { a, b, media } of at(plant.processes, id).links.flatMap((link) => plant.links[link] ?? [])) {
      const peer = a === id ? b : a;
      if (!media || depth[peer] !== Infinity || at(plant.processes, peer).role !== "router") continue;
      depth[peer] = at(depth, id) + 1;
      queue.push(peer);
    }
  }
  const last = Math.max(0, ...depth.filter(Number.isFinite)) + 1;
  return depth.map((each) => Math.min(each, last));
}

export function layOut(plant: Plant): Layout {
  const depth = depths(plant);
  const sites = [...new Set(plant.processes.map((process) => process.site))];
  const site = (id: number) => sites.indexOf(at(plant.processes, id).site);
  const layout: Layout = { places: [], columns: Math.max(...present(depth)) + 1, tallest: 1 };
  for (let column = 0; column < layout.columns; column++) {
    const members = depth
      .flatMap((each, id) => (each === column ? [id] : []))
      .sort((a, b) => site(a) - site(b));
    const groups = [...new Set(members.map(site))];
    const rows = members.length + groups.length * SITE_GAP;
    members.forEach((id, index) => {
      layout.places[id] = {
        column,
        share: (index + 0.5 + (groups.indexOf(site(id)) + 0.5) * SITE_GAP) / rows,
      };
    });
    layout.tallest = Math.max(layout.tallest, rows);
  }
  return layout;
}
