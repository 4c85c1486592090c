import { useRef } from "react";
import type { NamedSignal } from "./answers";
import { gateways } from "./gateways";
import { useAnswer } from "./useAnswer";

const rereadMs = 2000;

/** The site's signals as they were last known. They are asked for at once when `edits` changes. */
export function useSignals(edits = 0) {
  const { answer, failure } = useAnswer(
    `signals ${edits}`,
    (abort) => gateways.get<{ signals: NamedSignal[] }>("signals", {}, abort),
    () => rereadMs,
  );
  const last = useRef<NamedSignal[]>([]);
  last.current = answer?.signals ?? last.current;
  return { signals: last.current, failure: last.current.length > 0 ? failure : undefined };
}
