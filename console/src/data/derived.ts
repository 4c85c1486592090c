import { Status, statusOf } from "./feed";
import type { Picture } from "./grid";

const radiansPerDegree = Math.PI / 180;

const wrapDegrees = (degrees: number) => degrees - 360 * Math.round(degrees / 360);

/** Apparent power as a share of the rating. NaN without a flow or a rating. */
export function loadingOf({ grid, estimate }: Picture, branch: number) {
  return (
    Math.hypot(estimate.flows.mw[branch], estimate.flows.mvar[branch]) /
    (grid.branches.rating_mva[branch] || NaN)
  );
}

export function angleBetween({ grid, estimate }: Picture, busNumber: number, referenceNumber: number) {
  const [bus, reference] = [busNumber, referenceNumber].map((key) => grid.rowOf({ kind: "bus", key }));
  if (bus === undefined || reference === undefined) return { degrees: NaN, status: Status.unobservable };
  const { va, status } = estimate.buses;
  const synchronised = grid.islandOfBus[bus] === grid.islandOfBus[reference];
  return {
    degrees: synchronised ? wrapDegrees(va[bus] - va[reference]) : NaN,
    status: Math.max(statusOf(status[bus]), statusOf(status[reference])),
  };
}

/** Each bus's angle from its island's mean. The angles themselves turn whenever the frequency is off nominal. */
export function relativeAngles({ grid, estimate }: Picture): Float32Array {
  const { va } = estimate.buses;
  const [cosines, sines] = [new Float64Array(va.length), new Float64Array(va.length)];
  va.forEach((degrees, bus) => {
    if (Number.isNaN(degrees)) return;
    cosines[grid.islandOfBus[bus]] += Math.cos(degrees * radiansPerDegree);
    sines[grid.islandOfBus[bus]] += Math.sin(degrees * radiansPerDegree);
  });
  return va.map((degrees, bus) => {
    const island = grid.islandOfBus[bus];
    return wrapDegrees(degrees - Math.atan2(sines[island], cosines[island]) / radiansPerDegree);
  });
}
