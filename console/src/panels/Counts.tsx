import { type Estimate, Status } from "../data/feed";
import { statuses, statusMeanings, whole } from "../data/words";
import { StatusBadge } from "./common";

export function Counts({ estimate: { counts } }: { estimate: Estimate }) {
  return (
    <div className="counts">
      {statuses.map((status) => (
        <div
          key={status}
          title={statusMeanings[status]}
          data-status={Status[status]}
          className={status >= Status.contested && counts[status] > 0 ? "present" : ""}
        >
          <b>{whole(counts[status])}</b>
          <StatusBadge status={status} />
        </div>
      ))}
    </div>
  );
}
