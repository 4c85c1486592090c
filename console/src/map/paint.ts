import { isOut, Status, statusOf } from "../data/feed";
import type { Picture } from "../data/grid";
import { type Box, framesAround, overlap } from "./boxes";
import { type Colouring, plainColour, statusColours } from "./colouring";
import type { Projection } from "./projection";

type Pen = CanvasRenderingContext2D;

/** A caption over some rows of buses. */
export interface Callout {
  text: string;
  buses: number[];
  /** As an island is. */
  outlined?: boolean;
  /** An oscillation's shape. The largest size is 1. */
  swings?: { bus: number; size: number; phaseDeg: number }[];
}

export interface Scene {
  picture: Picture;
  colouring: Colouring;
  /** Rows of buses to put a ring around. */
  marked: number[];
  callouts: Callout[];
}

const background = "#0a0f15";
const openColour = "#ff5fa8";
const ringColour = "#f0e442";
const outlineColours = ["#ff5a4d", "#2b1212"];
const swingColours = { with: "#7dff9b", against: "#d98cff" };
const swingRadiusPx = 14;
const hiddenLengthPx = 4; // A shorter line lies under its own buses.
const backboneKv = 300;
const labelSpacingPx = 200;
const labelHeightPx = 13;

const clamp = (value: number, low: number, high: number) => Math.max(low, Math.min(high, value));

/** Changing a pen's colour costs more than drawing a bus does. */
function groupBy(rows: number[], colourOf: (row: number) => string) {
  const groups = new Map<string, number[]>();
  for (const row of rows) {
    const colour = colourOf(row);
    if (!groups.get(colour)?.push(row)) groups.set(colour, [row]);
  }
  return groups;
}

/** Stripes for what is unobservable, and dots for what is contested. */
function texture(pen: Pen, status: Status) {
  const tile = Object.assign(document.createElement("canvas"), { width: 8, height: 8 }).getContext("2d")!;
  tile.fillStyle = status === Status.unobservable ? "#262b33" : "#45290a";
  tile.fillRect(0, 0, 8, 8);
  tile.fillStyle = status === Status.unobservable ? "#9aa3ae" : "#d18a1f";
  if (status === Status.unobservable)
    for (let step = 0; step < 8; step++) tile.fillRect(step, 7 - step, 1.5, 1);
  else for (const corner of [1, 5]) tile.fillRect(corner, corner, 2, 2);
  return pen.createPattern(tile.canvas, "repeat")!;
}

export class Painter {
  private readonly textures: [Status, CanvasPattern][];

  constructor(private readonly pen: Pen) {
    this.textures = [Status.unobservable, Status.contested].map((status) => [status, texture(pen, status)]);
  }

  paint(scene: Scene, view: Projection) {
    this.pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    this.pen.fillStyle = background;
    this.pen.fillRect(0, 0, view.width, view.height);
    const byStatus = statusColours.map((): number[] => []);
    scene.picture.estimate.buses.status.forEach(
      (byte, bus) => view.shows(bus) && byStatus[statusOf(byte)].push(bus),
    );
    const radius = clamp(0.42 * Math.sqrt(view.spacingPx), 1.3, 6);

    for (const { buses, outlined } of scene.callouts) if (outlined) this.paintOutline(scene, buses, view);
    this.paintDoubtfulAreas(byStatus, view);
    this.paintLines(scene, view);
    // The worst go last, on top.
    byStatus.forEach((buses, status) => {
      const colourOf = status >= Status.contested ? () => statusColours[status] : scene.colouring.bus;
      for (const [colour, alike] of groupBy(buses, colourOf)) {
        this.pen.fillStyle = this.pen.strokeStyle = colour;
        for (const bus of alike) this.paintBus(status, view.x[bus], view.y[bus], radius);
      }
    });
    this.ringTrippedLines(scene, view);
    this.paintSwings(scene.callouts.find(({ swings }) => swings)?.swings, view);
    this.pen.strokeStyle = ringColour;
    this.pen.lineWidth = scene.marked.length > 20 ? 1 : 2;
    for (const bus of scene.marked) this.pen.stroke(this.disc(view.x[bus], view.y[bus], 2 * radius + 4));
    if (view.spacingPx > labelSpacingPx) this.paintLabels(scene, view, byStatus.flat().reverse());
    this.paintCallouts(scene.callouts, view);
  }

  private disc(x: number, y: number, radius: number) {
    const path = new Path2D();
    path.arc(x, y, radius, 0, 2 * Math.PI);
    return path;
  }

  /** A wide stroke along the branches between these buses, and a narrower one over it, leave a rim. */
  private paintOutline({ picture: { grid } }: Scene, buses: number[], view: Projection) {
    const { pen } = this;
    const [inside, path] = [new Set(buses), new Path2D()];
    for (const bus of buses) {
      for (const far of grid.branchesAtBus[bus].map((branch) => grid.farEnd(branch, bus))) {
        if (!inside.has(far)) continue;
        path.moveTo(view.x[bus], view.y[bus]);
        path.lineTo(view.x[far] + 0.1, view.y[far]);
      }
    }
    pen.lineCap = "round";
    outlineColours.forEach((colour, layer) => {
      pen.strokeStyle = colour;
      pen.lineWidth = clamp(view.spacingPx, 18, 48) - 5 * layer;
      pen.stroke(path);
    });
    pen.lineCap = "butt";
  }

  /** A ring as large as the bus swings, with a hand for its phase. */
  private paintSwings(swings: Callout["swings"], view: Projection) {
    const { pen } = this;
    pen.lineWidth = 2;
    for (const { bus, size, phaseDeg } of swings ?? []) {
      const [x, y, radius, turn] = [
        view.x[bus],
        view.y[bus],
        size * swingRadiusPx,
        (phaseDeg * Math.PI) / 180,
      ];
      const path = this.disc(x, y, radius);
      path.moveTo(x, y);
      path.lineTo(x + radius * Math.cos(turn), y - radius * Math.sin(turn));
      pen.strokeStyle = Math.abs(phaseDeg) < 90 ? swingColours.with : swingColours.against;
      pen.stroke(path);
    }
  }

  private paintDoubtfulAreas(byStatus: number[][], view: Projection) {
    const radius = clamp(view.spacingPx * 0.6, 9, 36);
    for (const [status, pattern] of this.textures) {
      this.pen.fillStyle = pattern;
      for (const bus of byStatus[status]) this.pen.fill(this.disc(view.x[bus], view.y[bus], radius));
    }
  }

  private paintLines({ picture, colouring }: Scene, view: Projection) {
    const { pen } = this;
    const { branches, buses } = picture.grid;
    const zoomWidth = clamp(view.spacingPx / 30, 1, 1.8);
    const trace = (branch: number) => {
      pen.beginPath();
      pen.moveTo(view.x[branches.from[branch]], view.y[branches.from[branch]]);
      pen.lineTo(view.x[branches.to[branch]], view.y[branches.to[branch]]);
      pen.stroke();
    };
    const [dashed, local, backbone]: number[][] = [[], [], []];
    picture.estimate.flows.status.forEach((byte, branch) => {
      const [from, to] = [branches.from[branch], branches.to[branch]];
      if (!view.shows(from, to)) return;
      if (isOut(byte) || statusOf(byte) >= Status.contested) dashed.push(branch);
      else if (Math.abs(view.x[from] - view.x[to]) + Math.abs(view.y[from] - view.y[to]) > hiddenLengthPx) {
        (Math.min(buses.kv[from], buses.kv[to]) >= backboneKv ? backbone : local).push(branch);
      }
    });
    for (const [rows, width] of [
      [local, 0.7],
      [backbone, 1.5],
    ] as const) {
      pen.lineWidth = width * zoomWidth;
      for (const [colour, alike] of groupBy(rows, colouring.line)) {
        pen.strokeStyle = colour;
        for (const branch of alike) trace(branch);
      }
    }
    for (const branch of dashed) {
      const byte = picture.estimate.flows.status[branch];
      const tripped = isOut(byte) && branches.in_service[branch];
      pen.strokeStyle = tripped ? openColour : isOut(byte) ? plainColour : statusColours[statusOf(byte)];
      pen.lineWidth = (tripped ? 3.5 : 0.8) * zoomWidth;
      pen.setLineDash(tripped ? [7, 4] : [3, 3]);
      trace(branch);
    }
    pen.setLineDash([]);
  }

  /** A short line would be lost under its buses. */
  private ringTrippedLines({ picture: { grid, estimate } }: Scene, view: Projection) {
    const { from, to, in_service } = grid.branches;
    this.pen.strokeStyle = openColour;
    this.pen.lineWidth = 3.5;
    estimate.flows.status.forEach((byte, branch) => {
      if (!isOut(byte) || !in_service[branch]) return;
      const [x, y] = [view.x, view.y].map((at) => (at[from[branch]] + at[to[branch]]) / 2);
      this.pen.stroke(this.disc(x, y, 10));
    });
  }

  private paintBus(status: Status, x: number, y: number, radius: number) {
    const { pen } = this;

    // Shapes can't be told apart at this size, and squares on whole pixels are the quickest to draw.
    if (status === Status.anchored || (radius < 2 && status < Status.contested)) {
      const side = Math.round(2 * radius);
      return pen.fillRect(Math.round(x - radius), Math.round(y - radius), side, side);
    }
    const reach = Math.max(3, 1.3 * radius);
    pen.beginPath();
    if (status === Status.contested) {
      pen.moveTo(x, y - 1.3 * reach);
      pen.lineTo(x + 1.2 * reach, y + reach);
      pen.lineTo(x - 1.2 * reach, y + reach);
    } else if (status === Status.unobservable) {
      for (const side of [-reach, reach]) {
        pen.moveTo(x - side, y - reach);
        pen.lineTo(x + side, y + reach);
      }
    } else {
      pen.arc(x, y, radius, 0, 2 * Math.PI);
    }
    pen.lineWidth = 1.4;
    if (status === Status.checked || status === Status.contested) pen.fill();
    else pen.stroke();
  }

  private paintCallouts(callouts: Callout[], view: Projection) {
    const { pen } = this;
    const size = parseFloat(getComputedStyle(document.documentElement).fontSize);
    pen.font = `bold ${size}px sans-serif`;
    pen.strokeStyle = ringColour;
    pen.lineWidth = 1.5;
    const captions: (Box & { text: string })[] = [];
    for (const { text, buses } of callouts) {
      for (const frame of framesAround(buses, view)) {
        pen.strokeRect(frame.left, frame.top, frame.width, frame.height);
        const [width, height] = [pen.measureText(text).width + size, 1.5 * size];
        // The first corner that is on the map and free.
        const corners = [frame.top - height, frame.top + frame.height].flatMap((top) =>
          [frame.left - 1, frame.left + frame.width - width + 1].map((left) => ({
            text,
            left,
            top,
            width,
            height,
          })),
        );
        const free = corners.find((box) => box.top >= 0 && !captions.some((other) => overlap(box, other)));
        captions.push(free ?? corners[0]);
      }
    }
    for (const { text, left, top, width, height } of captions) {
      pen.fillStyle = ringColour;
      pen.fillRect(left, top, width, height);
      pen.fillStyle = background;
      pen.fillText(text, left + size / 2, top + 1.1 * size);
    }
  }

  /** A label that would touch another is left out until the map is zoomed in further. */
  private paintLabels({ picture, marked }: Scene, view: Projection, worstFirst: number[]) {
    const { pen } = this;
    pen.font = `${labelHeightPx - 1}px sans-serif`;
    pen.fillStyle = "#c5ced8";
    pen.strokeStyle = background;
    pen.lineWidth = 3;
    const placed: Box[] = [];
    for (const bus of [...marked.filter((row) => view.shows(row)), ...worstFirst]) {
      const text = picture.grid.label(picture.grid.buses.number[bus]);
      const [x, y] = [view.x[bus] + 10, view.y[bus] + 4];
      const box = { left: x, top: y, width: pen.measureText(text).width + 3, height: labelHeightPx };
      if (placed.some((other) => overlap(box, other))) continue;
      placed.push(box);
      pen.strokeText(text, x, y);
      pen.fillText(text, x, y);
    }
  }
}
