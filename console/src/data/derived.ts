import { lostCellAt } from "./cells";
import { type Frequency, isOut, Status, statusOf } from "./feed";
import type { Picture } from "./grid";

const radiansPerDegree = Math.PI / 180;
const frequencyGapMaxHz = 0.1;

const wrapDegrees = (degrees: number) => degrees - 360 * Math.round(degrees / 360);

/** Apparent power as a share of the rating. NaN without a flow or a rating. */
export function loadingOf({ grid, estimate }: Picture, branch: number) {
  return (
    Math.hypot(estimate.flows.mw[branch], estimate.flows.mvar[branch]) /
    (grid.branches.rating_mva[branch] || NaN)
  );
}

const islandsByPicture = new WeakMap<Picture, Record<"byClosed" | "byShown" | "byVouched", Int32Array>>();

/** For each bus, the first one that closed couplers and the branches which `joins` picks now lead to. */
function islandsBy({ grid, estimate }: Picture, joins: (branch: number) => boolean, takesReports = false) {
  const parents = grid.buses.number.map((_, row) => row);
  const find = (bus: number) => {
    while ((parents[bus] ??= bus) !== bus) bus = parents[bus] = parents[parents[bus]];
    return bus;
  };
  const join = (ends: number[]) => {
    const roots = ends.map(find);
    parents[Math.max(...roots)] = Math.min(...roots);
  };
  for (const { ends, isOnlyReported } of estimate.couplers) if (takesReports || !isOnlyReported) join(ends);
  grid.branches.from.forEach((from, branch) => {
    const ends = estimate.movedEnds.get(branch) ?? [from, grid.branches.to[branch]];
    if (joins(branch) && Math.min(...ends) >= 0) join(ends);
  });
  return Int32Array.from(grid.buses.number, (_, row) => find(row));
}

/** As the estimate has the branches, which the model may not know yet. */
function islandsOf(picture: Picture) {
  const { grid, estimate } = picture;
  if (!islandsByPicture.has(picture)) {
    const suspects = new Set(
      estimate.findings
        .filter(({ subject, reason }) => subject === "branch" && reason === "model mismatch")
        .map(({ name }) => name),
    );
    const closed = (branch: number) =>
      !isOut(estimate.flows.status[branch]) &&
      (grid.channelsOnBranch[branch].length > 0 || !suspects.has(grid.branchNames[branch]));
    const shown = (branch: number) =>
      closed(branch) &&
      statusOf(estimate.flows.status[branch]) < Status.contested &&
      !lostCellAt(picture, grid.branches.from[branch]);
    islandsByPicture.set(picture, {
      byClosed: islandsBy(picture, closed, true),
      byShown: islandsBy(picture, shown),
      byVouched: islandsBy(
        picture,
        (branch) =>
          shown(branch) &&
          (grid.branches.in_service[branch] || estimate.flows.status[branch] === Status.anchored),
      ),
    });
  }
  return islandsByPicture.get(picture)!;
}

/** Its island's, or else its area's. NaN if its own station disagrees with the rest of the area. */
function hzAt({ grid, estimate }: Picture, bus: number) {
  const isOwn = ({ area }: Frequency) => area === grid.buses.area[bus];
  const parts = estimate.islands.filter(isOwn);
  return (
    parts.find(({ buses }) => buses.includes(grid.buses.number[bus])) ??
    parts.find(({ buses }) => buses.length === 0) ??
    estimate.frequencies.find(isOwn)
  )?.hz;
}

function runApart(picture: Picture, buses: number[]) {
  const [one, other] = buses.map((bus) => hzAt(picture, bus));
  return one !== undefined && other !== undefined && !(Math.abs(one - other) <= frequencyGapMaxHz);
}

/** `apart` if the grid has split between the two. The rules are those of client::Islands, for the HTTP interface. */
export function angleBetween(picture: Picture, busNumber: number, referenceNumber: number) {
  const [bus, reference] = [busNumber, referenceNumber].map((key) =>
    picture.grid.rowOf({ kind: "bus", key }),
  );
  if (bus === undefined || reference === undefined) return { degrees: NaN, status: Status.unobservable };
  const { byClosed, byShown, byVouched } = islandsOf(picture);
  const joined = (islands: Int32Array) => islands[bus] === islands[reference];
  if (!joined(byClosed) || (!joined(byShown) && runApart(picture, [bus, reference])))
    return { degrees: NaN, status: Status.unobservable, apart: true };
  const { va, status } = picture.estimate.buses;
  const tie = !joined(byShown) ? Status.contested : joined(byVouched) ? Status.anchored : Status.unchecked;
  return {
    degrees: wrapDegrees(va[bus] - va[reference]),
    status: Math.max(statusOf(status[bus]), statusOf(status[reference]), tie),
  };
}

/** Each bus's angle from its island's mean. The angles themselves turn whenever the frequency is off nominal. */
export function relativeAngles(picture: Picture): Float32Array {
  const { va } = picture.estimate.buses;
  const islandOfBus = islandsOf(picture).byClosed;
  const [cosines, sines] = [new Float64Array(va.length), new Float64Array(va.length)];
  va.forEach((degrees, bus) => {
    if (Number.isNaN(degrees)) return;
    cosines[islandOfBus[bus]] += Math.cos(degrees * radiansPerDegree);
    sines[islandOfBus[bus]] += Math.sin(degrees * radiansPerDegree);
  });
  return va.map((degrees, bus) => {
    const island = islandOfBus[bus];
    return wrapDegrees(degrees - Math.atan2(sines[island], cosines[island]) / radiansPerDegree);
  });
}
