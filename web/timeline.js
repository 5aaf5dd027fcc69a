// The dashboard's lookup of one player's timeline. dashboard.js follows it, and provides sendRequest().

const eventColors = { freeze: "failure", missing: "warning", recovery: "warning" };
const idLengthMax = 20;
let lookupCount = 0;

function formatClockTime(unixS, fractionalSecondDigits = undefined) {
  return new Date(1000 * unixS).toLocaleTimeString("en-GB",
    { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits, timeZone: "UTC" }) + " UTC";
}

function createSessionButton(sessionId) {
  return createHtml("button", { class: "link", "data-session-id": sessionId, title: "Show its timeline" }, sessionId);
}

function formatFreeze({ freeze, is_lower_bound: isLowerBound }, digitCount = 0) {
  return (isLowerBound ? "at least " : "") + formatNumber(1000 * freeze, " ms", digitCount);
}

function createTimelineRow(event) {
  return [formatClockTime(event.unix_s, 3), createBadge(event.kind, eventColors[event.kind] ?? "accent"), event.servers,
    event.freeze > 0 ? formatFreeze(event) : "–", event.details, event.session_id];
}

function describeTimeline(subject, events) {
  if (events.length === 0) {
    return `${subject} is unknown: no logic node has an event of it. A client reports a join 1 s after its first frame.`;
  }
  const freezes = events.filter(({ kind }) => kind === "freeze").sort((first, second) => second.freeze - first.freeze);
  return `${subject} at ${formatClockTime(Date.now() / 1000)}, newest first. Freezes: ${formatNumber(freezes.length)}` +
    (freezes.length > 0 ? `, the longest ${formatFreeze(freezes[0])}.` : ".");
}

function drawLookup(status, events = [], notes = []) {
  getElement("timeline-status").textContent = status;
  getElement("timeline").hidden = events.length === 0;
  getElement("timeline").replaceChildren();
  drawTable(getElement("timeline"), ["Time", "Event", "Servers", "Freeze", "Details", "Session"],
    events.map(createTimelineRow).reverse());
  getElement("timeline-notes").replaceChildren(...notes.map((note) => createHtml("p", { class: "note" }, `${note}.`)));
}

async function lookUpTimeline() {
  const lookupNumber = ++lookupCount;
  const [kind, id] = [getElement("timeline-kind"), getElement("timeline-id").value.trim()];
  const subject = `${kind.selectedOptions[0].text} ${id}`;
  getSelection().removeAllRanges();
  if (id.length > idLengthMax) {
    drawLookup(`${kind.value} must be at most ${idLengthMax} digits long, but has ${formatNumber(id.length)} characters`);
    return;
  }
  drawLookup(`${subject}: looking up…`);
  const { events, notes, error } = await sendRequest(`api/timeline?${new URLSearchParams({ [kind.value]: id })}`)
    .catch(({ message }) => ({ error: message }));
  if (lookupNumber === lookupCount) {
    drawLookup(error ?? describeTimeline(subject, events), events, notes);
  }
}

getElement("timeline-form").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpTimeline();
});
getElement("content").addEventListener("click", ({ target }) => {
  if (target.dataset.sessionId) {
    getElement("timeline-kind").value = "session_id";
    getElement("timeline-id").value = target.dataset.sessionId;
    getElement("timeline-form").scrollIntoView({ block: "center" });
    // The keyboard continues at the result, and the link's table is no longer paused.
    getElement("timeline-form").querySelector("button").focus({ preventScroll: true });
    lookUpTimeline();
  }
});

