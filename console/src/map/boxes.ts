import { extentOf } from "./layout";
import type { Projection } from "./projection";

export interface Box {
  left: number;
  top: number;
  width: number;
  height: number;
}

const framesMax = 4; // For one incident. Frames around scattered trouble would say nothing.
const frameMarginPx = 14;

export const overlap = (one: Box, other: Box) =>
  one.left < other.left + other.width &&
  other.left < one.left + one.width &&
  one.top < other.top + other.height &&
  other.top < one.top + one.height;

/** Groups buses that lie in touching cells of a coarse mesh. */
function clustersOf(buses: number[], view: Projection): number[][] {
  const cellPx = 5 * view.spacingPx;
  const cells = new Map<string, { column: number; row: number; buses: number[] }>();
  for (const bus of buses) {
    const [column, row] = [view.x, view.y].map((at) => Math.floor(at[bus] / cellPx));
    if (!cells.has(`${column} ${row}`)) cells.set(`${column} ${row}`, { column, row, buses: [] });
    cells.get(`${column} ${row}`)!.buses.push(bus);
  }
  const clusters = [];
  for (const [firstKey, first] of cells) {
    cells.delete(firstKey);
    const reached = [first];
    for (const cell of reached) {
      for (const [key, other] of cells) {
        if (Math.abs(other.column - cell.column) > 1 || Math.abs(other.row - cell.row) > 1) continue;
        cells.delete(key);
        reached.push(other);
      }
    }
    clusters.push(reached.flatMap((cell) => cell.buses));
  }
  return clusters;
}

/** Without any that is larger than the view: from inside, a frame is only a stray line. */
export function framesAround(buses: number[], view: Projection): Box[] {
  const clusters = clustersOf(buses, view);
  if (clusters.length > framesMax) return [];
  return clusters
    .map((cluster) => {
      const [across, down] = [view.x, view.y].map((column) => extentOf(cluster.map((bus) => column[bus])));
      const [width, height] = [across, down].map(({ size }) => size + 2 * frameMarginPx);
      return { left: across.middle - width / 2, top: down.middle - height / 2, width, height };
    })
    .filter(({ width, height }) => width <= view.width && height <= view.height);
}
