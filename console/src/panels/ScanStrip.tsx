import type { ScanRecord } from "../data/scan";
import { counted, whole } from "../data/words";

const timeOfDay = (time = "") => time.slice(11, 21);

/** Says that the map is seconds old, and rests on SCADA. */
export function ScanStrip({ scan, failure }: { scan?: ScanRecord; failure?: string }) {
  if (!scan?.counts) {
    return (
      <p className="strip scan" role="status">
        No scan state: {failure ?? scan?.reason ?? "it is being worked out"}. The map shows the live estimate.
      </p>
    );
  }
  return (
    <p className="strip scan" role="status">
      The map shows the scan state of {timeOfDay(scan.from)} to {timeOfDay(scan.to)} UTC, with{" "}
      {counted(scan.counts.telemetered, "telemetered bus", "telemetered buses")} and{" "}
      {whole(scan.counts.unobservable)} without a value. It uses{" "}
      {counted(scan.analogs_used ?? 0, "analog", "analogs")}, and leaves out{" "}
      {whole(scan.measurements?.length ?? 0)}. The panels stay live.
    </p>
  );
}
