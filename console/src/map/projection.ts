import { zoomIdentity, type ZoomTransform } from "d3-zoom";
import type { Grid, Subject } from "../data/grid";
import { extentOf, layoutOf } from "./layout";

export const zoomMax = 400;
const busReachPx = 10;
const lineReachPx = 5;
const closeUpSpacings = 4;

/** The pixels for a unit of the layout at which the whole grid fits. */
const fit = (grid: Grid, width: number, height: number) =>
  Math.min(width / layoutOf(grid).width, height / layoutOf(grid).height);

/** Pan and zoom, which maps side by side share. */
export class Camera {
  transform = zoomIdentity;
  private size?: { width: number; height: number };
  readonly listeners = new Set<() => void>();

  /** Keeps the same place in the middle when the canvas changes size. */
  resize(grid: Grid, width: number, height: number) {
    const before = this.size ?? { width, height };
    if (width === 0 || height === 0) return;
    this.size = { width, height };
    const { k, x, y } = this.transform;
    const growth = fit(grid, width, height) / fit(grid, before.width, before.height);
    const shift = (offset: number, from: number, to: number) =>
      growth * (offset + ((k - 1) * from) / 2) - ((k - 1) * to) / 2;
    this.move(
      zoomIdentity.translate(shift(x, before.width, width), shift(y, before.height, height)).scale(k),
    );
  }

  move(transform: ZoomTransform) {
    this.transform = transform;
    for (const listener of this.listeners) listener();
  }
}

/** Each bus's place on a canvas, in CSS pixels. */
export class Projection {
  readonly x: Float32Array;
  readonly y: Float32Array;
  readonly spacingPx: number;

  constructor(
    private readonly grid: Grid,
    readonly width: number,
    readonly height: number,
    transform: ZoomTransform,
    private readonly isHidden: (bus: number) => boolean = () => false,
  ) {
    const layout = layoutOf(grid);
    const scale = transform.k * fit(grid, width, height);
    this.x = layout.x.map((x) => x * scale + (transform.k * width) / 2 + transform.x);
    this.y = layout.y.map((y) => y * scale + (transform.k * height) / 2 + transform.y);
    this.spacingPx = layout.spacing * scale;
  }

  /** Whether anything between the two buses may be in view. */
  shows(one: number, other = one) {
    const { x, y } = this;
    const margin = 40;
    return (
      !this.isHidden(one) &&
      !this.isHidden(other) &&
      Math.max(x[one], x[other]) > -margin &&
      Math.min(x[one], x[other]) < this.width + margin &&
      Math.max(y[one], y[other]) > -margin &&
      Math.min(y[one], y[other]) < this.height + margin
    );
  }

  /** The transform that brings the buses close. This projection must be the unzoomed one. */
  closeUp(buses: number[]): ZoomTransform {
    const [across, down] = [this.x, this.y].map((column) => extentOf(buses.map((bus) => column[bus])));
    const margin = closeUpSpacings * this.spacingPx;
    const fitting = Math.min(this.width / (across.size + margin), this.height / (down.size + margin));
    if (fitting <= 1) return zoomIdentity;
    return zoomIdentity
      .translate(this.width / 2, this.height / 2)
      .scale(Math.min(fitting, zoomMax))
      .translate(-across.middle, -down.middle);
  }

  subjectAt(pointX: number, pointY: number): Subject | undefined {
    const { x, y, grid } = this;
    const bus = nearest(x.length, busReachPx, (row) =>
      this.isHidden(row) ? Infinity : Math.hypot(x[row] - pointX, y[row] - pointY),
    );
    if (bus >= 0) return grid.bus(bus);
    const branch = nearest(grid.branches.from.length, lineReachPx, (row) => {
      const [from, to] = [grid.branches.from[row], grid.branches.to[row]];
      if (this.isHidden(from) || this.isHidden(to)) return Infinity;
      const [alongX, alongY, offX, offY] = [
        x[to] - x[from],
        y[to] - y[from],
        pointX - x[from],
        pointY - y[from],
      ];
      const share = Math.max(0, Math.min(1, (offX * alongX + offY * alongY) / (alongX ** 2 + alongY ** 2)));
      return Math.hypot(offX - share * alongX, offY - share * alongY);
    });
    return branch >= 0 ? grid.line(branch) : undefined;
  }
}

function nearest(count: number, reach: number, distanceTo: (row: number) => number) {
  let found = -1;
  for (let row = 0; row < count; row++) {
    const distance = distanceTo(row);
    if (distance < reach) [found, reach] = [row, distance];
  }
  return found;
}
