import { isOut, Status, statusOf } from "./feed";
import type { Picture } from "./grid";

export const scanRefreshMs = 2000;

/** What GET /api/v1/scan gives. One that is skipped has only its time and reason. */
export interface ScanRecord {
  time: string;
  reason?: string;
  from?: string;
  to?: string;
  model?: string;
  counts?: Record<string, number>;
  analogs_used?: number;
  buses?: { bus: number; status: keyof typeof Status | "telemetered"; vm?: number; va?: number }[];
  measurements?: unknown[];
}

/** A picture for the map, with every bus from the scan state. It has no flows, but says what is open. */
export function scanPicture({ grid, estimate }: Picture, scan: ScanRecord): Picture {
  const count = grid.buses.number.length;
  const status = new Uint8Array(count).fill(Status.unobservable);
  const [vm, va] = [0, 1].map(() => new Float32Array(count).fill(NaN));
  const telemetered = new Uint8Array(count);
  for (const bus of scan.buses ?? []) {
    const row = grid.rowOf({ kind: "bus", key: bus.bus });
    if (row === undefined) continue;
    telemetered[row] = Number(bus.status === "telemetered");
    status[row] = bus.status === "telemetered" ? Status.unchecked : Status[bus.status];
    [vm[row], va[row]] = [bus.vm ?? NaN, bus.va ?? NaN];
  }
  const { from, to } = grid.branches;
  const none = new Float32Array(from.length).fill(NaN);
  const lines = estimate.flows.status.map((byte, row) =>
    isOut(byte) ? byte : Math.max(statusOf(status[from[row]]), statusOf(status[to[row]])),
  );
  const buses = { ...estimate.buses, status, vm, va };
  return {
    grid,
    telemetered,
    estimate: { ...estimate, buses, flows: { status: lines, mw: none, mvar: none } },
  };
}
