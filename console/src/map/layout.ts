import type { Grid } from "../data/grid";

/** Where buses are drawn: centred on the origin, with y downwards. */
export interface Layout {
  x: Float32Array;
  y: Float32Array;
  width: number;
  height: number;
  /** The typical distance between neighbouring places. */
  spacing: number;
}

const layouts = new WeakMap<Grid, Layout>();

export function extentOf(values: Iterable<number>) {
  let [low, high] = [Infinity, -Infinity];
  for (const value of values) [low, high] = [Math.min(low, value), Math.max(high, value)];
  return { middle: (low + high) / 2, size: high - low };
}

function lay({ buses }: Grid): Layout {
  const [across, up] = [extentOf(buses.x), extentOf(buses.y)];
  const places = new Map<string, number[]>();
  buses.x.forEach((x, bus) => {
    const place = `${x} ${buses.y[bus]}`;
    places.set(place, [...(places.get(place) ?? []), bus]);
  });
  const spacing = (across.size + up.size || 1) / 2 / Math.sqrt(places.size);
  const x = Float32Array.from(buses.x, (east) => east - across.middle);
  const y = Float32Array.from(buses.y, (north) => up.middle - north);
  // A substation's buses share their coordinates, so they go on a small ring.
  for (const together of places.values()) {
    if (together.length === 1) continue;
    together.forEach((bus, position) => {
      const turn = (2 * Math.PI * position) / together.length + together[0];
      x[bus] += 0.14 * spacing * Math.cos(turn);
      y[bus] += 0.14 * spacing * Math.sin(turn);
    });
  }
  return { x, y, width: across.size + 2 * spacing, height: up.size + 2 * spacing, spacing };
}

export function layoutOf(grid: Grid): Layout {
  if (!layouts.has(grid)) layouts.set(grid, lay(grid));
  return layouts.get(grid)!;
}
