import { useMemo, useState } from "react";
import type { Session } from "../data/answers";
import { Status } from "../data/feed";
import type { Grid, Picture } from "../data/grid";
import { type Attention, GridMap } from "../map/GridMap";
import { Camera } from "../map/projection";
import { type Asked, Events } from "../panels/Events";

function withoutValues(grid: Grid): Picture {
  const [buses, branches] = [grid.buses.number.length, grid.branches.from.length];
  const unobservable = (rows: number) => new Uint8Array(rows).fill(Status.unobservable);
  const none = (rows: number) => new Float32Array(rows).fill(NaN);
  const absent = new Uint16Array();
  return {
    grid,
    estimate: {
      ...{ timeMs: Date.now(), version: 0, digest: "", estimator: "", model: "" },
      ...{ counts: [], frequencies: [], islands: [], findings: [], cells: [] },
      ...{ taps: new Map(), movedEnds: new Map(), couplers: [] },
      busNumbers: Int32Array.from(grid.buses.number),
      buses: {
        ...{ status: unobservable(buses), vm: none(buses), va: none(buses) },
        ...{ sigma: absent, bound: absent, looseBound: absent },
      },
      flows: { status: unobservable(branches), mw: none(branches), mvar: none(branches) },
    },
  };
}

/** The model's map with no value at any bus, for a site that has no estimate to show. */
export function BareGridView({ grid, session, events }: { grid: Grid; session: Session; events: Asked }) {
  const [camera] = useState(() => new Camera());
  const [attention, attend] = useState<Attention>({ subjects: [], closeUp: false });
  const picture = useMemo(() => withoutValues(grid), [grid]);
  return (
    <>
      <div className="stage">
        <GridMap mode="status" {...{ picture, camera, attention, attend }} />
      </div>
      <aside className="overview">
        <Events picture={picture} {...events} mayAcknowledge={session.role !== "viewer"} />
      </aside>
    </>
  );
}
