import { interpolateRgbBasis } from "d3-interpolate";
import { interpolateViridis } from "d3-scale-chromatic";
import { loadingOf, relativeAngles } from "../data/derived";
import { statusOf } from "../data/feed";
import type { Picture } from "../data/grid";

export const modes = ["status", "voltage", "angle", "loading"] as const;
export type Mode = (typeof modes)[number];

/** By Status. Colour is never the only sign of a status: each also has a shape. */
export const statusColours = ["#5cb8ff", "#2f9e8a", "#7d8794", "#ffab2e", "#ffffff"];
export const telemeteredColour = "#b58cff";
export const plainColour = "#46525f";

export interface Ramp {
  low: number;
  high: number;
  unit: string;
  colours: string[];
}

export interface Colouring {
  ramp?: Ramp;
  bus(row: number): string;
  line(row: number): string;
}

const steps = (interpolate: (share: number) => string, from: number, to: number) =>
  Array.from({ length: 25 }, (_, step) => interpolate(from + ((to - from) * step) / 24));

// The darkest end would vanish into the background.
const rising = steps(interpolateViridis, 0.2, 1);
// Dim in the middle, so that the unusual stands out.
const diverging = steps(interpolateRgbBasis(["#ffc2b0", "#ff5a45", "#3d4855", "#2f9dff", "#c4f0ff"]), 0, 1);

function colourOn({ low, high, colours }: Ramp, value: number) {
  const share = Math.max(0, Math.min(1, (value - low) / (high - low)));
  return colours[Math.round(share * (colours.length - 1))] ?? plainColour;
}

export function colouringOf(picture: Picture, mode: Mode): Colouring {
  const { buses, flows } = picture.estimate;
  const { from, to } = picture.grid.branches;
  const byBus = (ramp: Ramp, values: Float32Array): Colouring => ({
    ramp,
    bus: (row) => colourOn(ramp, values[row]),
    line: (row) => colourOn(ramp, (values[from[row]] + values[to[row]]) / 2),
  });
  switch (mode) {
    case "status":
      return {
        bus: (row) =>
          picture.telemetered?.[row] ? telemeteredColour : statusColours[statusOf(buses.status[row])],
        line: (row) => statusColours[statusOf(flows.status[row])],
      };
    case "voltage":
      return byBus({ low: 0.96, high: 1.08, unit: " pu", colours: diverging }, buses.vm);
    case "angle": {
      const angles = relativeAngles(picture);
      const widest = angles.reduce(
        (most, degrees) => (Math.abs(degrees) > most ? Math.abs(degrees) : most),
        1,
      );
      const high = 15 * Math.ceil(widest / 15);
      return byBus({ low: -high, high, unit: "°", colours: diverging }, angles);
    }
    case "loading": {
      const rated = picture.grid.branches.rating_mva.some(Boolean);
      const ramp = rated
        ? { low: 0, high: 100, unit: "% of rating", colours: rising }
        : { low: 0, high: 500, unit: " MVA (the model has no ratings)", colours: rising };
      const loadings = flows.mw.map((mw, row) =>
        rated ? 100 * loadingOf(picture, row) : Math.hypot(mw, flows.mvar[row]),
      );
      // A bus takes its most loaded branch's colour, since transformers are too short to see.
      const worstAt = (bus: number) =>
        Math.max(...picture.grid.branchesAtBus[bus].map((row) => loadings[row] || 0));
      return {
        ramp,
        bus: (row) => colourOn(ramp, worstAt(row)),
        line: (row) => colourOn(ramp, loadings[row]),
      };
    }
  }
}
