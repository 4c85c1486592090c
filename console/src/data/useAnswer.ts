import { useEffect, useState } from "react";
import { messageOf } from "./gateways";

const retryMs = 2000;
const overdueMs = 5000;

/**
 * Asks whenever `question` changes, again after a failure, and after the milliseconds that `repeat` gives, if
 * any. An answer is dropped as soon as a later attempt fails, or one of a steady series is overdue, so that
 * nothing old passes for current.
 */
export function useAnswer<Answer>(
  question: string,
  ask: (signal: AbortSignal) => Promise<Answer>,
  repeat?: number | ((answer?: Answer) => number | undefined),
): { answer?: Answer; failure?: string } {
  const [outcome, setOutcome] = useState<{ question: string; answer?: Answer; failure?: string }>();
  useEffect(() => {
    const asking = new AbortController();
    let timer = 0;
    const attempt = async () => {
      if (typeof repeat === "number")
        timer = setTimeout(
          () =>
            setOutcome((old) =>
              old?.answer === undefined || old.question !== question
                ? old
                : { question, failure: "the answer is overdue" },
            ),
          overdueMs,
        );
      const result = await ask(asking.signal).then(
        (answer) => ({ answer, failure: undefined }),
        (error) => ({ answer: undefined, failure: messageOf(error) }),
      );
      if (asking.signal.aborted) return;
      clearTimeout(timer);
      setOutcome({ question, ...result });
      const repeatMs = typeof repeat === "function" ? repeat(result.answer) : repeat;
      const delayMs = result.failure === undefined ? repeatMs : Math.min(retryMs, repeatMs ?? Infinity);
      if (delayMs !== undefined) timer = setTimeout(attempt, delayMs);
    };
    void attempt();
    return () => {
      asking.abort();
      clearTimeout(timer);
    };
  }, [question, typeof repeat === "function" || repeat]);
  return outcome?.question === question ? outcome : {};
}
