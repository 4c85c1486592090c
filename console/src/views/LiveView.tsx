import { memo, useContext, useState } from "react";
import type { Incident, Session } from "../data/answers";
import { gateways } from "../data/gateways";
import type { Picture } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { type Mode, modes } from "../map/colouring";
import { type Attention, GridMap } from "../map/GridMap";
import { Camera } from "../map/projection";
import { Choice, Navigation } from "../panels/common";
import { Counts } from "../panels/Counts";
import { AnglePairs, Frequencies } from "../panels/Derived";
import { Details } from "../panels/Details";
import { calloutsFor, Incidents } from "../panels/Incidents";

export const LiveView = memo(function LiveView(props: {
  picture: Picture;
  session: Session;
  attention: Attention;
}) {
  const { picture, session, attention } = props;
  const { attend } = useContext(Navigation);
  const [mode, setMode] = useState<Mode>("status");
  const [camera] = useState(() => new Camera());
  const incidents = useAnswer("", (signal) => gateways.get<Incident[]>("incidents", {}, signal), 1000);
  return (
    <>
      <div className="stage">
        <div className="toolbar">
          <Counts estimate={picture.estimate} />
          <Choice options={modes} chosen={mode} choose={setMode} />
        </div>
        <GridMap
          {...{ picture, mode, camera, attention, attend }}
          callouts={calloutsFor(picture.grid, incidents.answer)}
        />
      </div>
      {attention.subjects.length === 1 && (
        <aside>
          <Details
            picture={picture}
            subject={attention.subjects[0]}
            framesPerSecond={session.frames_per_second}
          />
        </aside>
      )}
      <aside className="overview">
        <Incidents grid={picture.grid} {...incidents} mayAcknowledge={session.role !== "viewer"} />
        <Frequencies picture={picture} />
        <AnglePairs picture={picture} />
      </aside>
    </>
  );
});
