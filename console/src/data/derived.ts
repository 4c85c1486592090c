import { lostCellAt } from "./cells";
import { isOut, Status, statusOf } from "./feed";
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

const islandsByPicture = new WeakMap<
  Picture,
  Record<"byClosed" | "byUndoubted" | "byVouched" | "bySeen" | "bySeenBefore", Int32Array>
>();

/** As the estimate has the branches, which the model may not know yet. */
function islandsOf(picture: Picture) {
  const { grid, estimate } = picture;
  if (!islandsByPicture.has(picture)) {
    const doubted = new Set(
      estimate.findings
        .filter(
          ({ subject, reason }) =>
            subject === "branch" && reason !== "branch open" && reason !== "branch closed",
        )
        .map(({ name }) => name),
    );
    const closed = (branch: number) => !isOut(estimate.flows.status[branch]);
    const undoubted = (branch: number) =>
      closed(branch) &&
      !doubted.has(grid.branchNames[branch]) &&
      !lostCellAt(picture, grid.branches.from[branch]);
    const seen = (branch: number) => statusOf(estimate.flows.status[branch]) !== Status.unobservable;
    islandsByPicture.set(picture, {
      byClosed: grid.islands(closed),
      byUndoubted: grid.islands(undoubted),
      byVouched: grid.islands(
        (branch) =>
          undoubted(branch) &&
          (grid.branches.in_service[branch] || estimate.flows.status[branch] === Status.anchored),
      ),
      bySeen: grid.islands((branch) => seen(branch) && undoubted(branch)),
      bySeenBefore: grid.islands(
        (branch) => seen(branch) && (closed(branch) || grid.branches.in_service[branch]),
      ),
    });
  }
  return islandsByPicture.get(picture)!;
}

/** `apart` if no closed branches join the two. The rules are those of client::Islands, for the HTTP interface. */
export function angleBetween(picture: Picture, busNumber: number, referenceNumber: number) {
  const [bus, reference] = [busNumber, referenceNumber].map((key) =>
    picture.grid.rowOf({ kind: "bus", key }),
  );
  if (bus === undefined || reference === undefined) return { degrees: NaN, status: Status.unobservable };
  const { byClosed, byUndoubted, byVouched, bySeen, bySeenBefore } = islandsOf(picture);
  const joined = (islands: Int32Array) => islands[bus] === islands[reference];
  if (!joined(byClosed)) return { degrees: NaN, status: Status.unobservable, apart: true };
  const { va, status } = picture.estimate.buses;
  const doubted = (joined(bySeenBefore) && !joined(bySeen)) || !joined(byUndoubted);
  const tie = doubted ? Status.contested : joined(byVouched) ? Status.anchored : Status.unchecked;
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
