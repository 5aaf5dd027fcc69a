// The dashboard's lookup of one player's timeline. dashboard.js follows it, and provides sendRequest().

const eventColors = { freeze: "failure", missing: "warning", recovery: "warning" };
let lookupCount = 0;

function formatClockTime(unixS, fractionalSecondDigits = undefined) {
  return new Date(1000 * unixS).toLocaleTimeString("en-GB",
    { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits });
}

function createSessionButton(sessionId) {
  return createHtml("button", { class: "link", "data-session-id": sessionId, title: "Show its timeline" }, sessionId);
}

function createTimelineRow(event) {
  return [formatClockTime(event.unix_s, 3), createBadge(event.kind, eventColors[event.kind] ?? "accent"), event.servers,
    event.freeze > 0 ? formatNumber(1000 * event.freeze, " ms", 0) : "–", event.details, event.session_id];
}

function describeTimeline(subject, events) {
  const freezes = events.filter(({ kind }) => kind === "freeze").map(({ freeze }) => 1000 * freeze);
  return `${subject} at ${formatClockTime(Date.now() / 1000)}, newest first. Freezes: ${formatNumber(freezes.length)}` +
    (freezes.length > 0 ? `, the longest ${formatNumber(findMaximum(freezes), " ms", 0)}.` : ".");
}

async function lookUpTimeline() {
  const lookupNumber = ++lookupCount;
  const [kind, id] = [getElement("timeline-kind"), getElement("timeline-id").value.trim()];
  const subject = `${kind.selectedOptions[0].text} ${id}`;
  const { events, notes, error } = await sendRequest(`api/timeline?${new URLSearchParams({ [kind.value]: id })}`)
    .catch(({ message }) => ({ events: [], notes: [], error: message }));
  if (lookupNumber !== lookupCount) {
    return;
  }
  getElement("timeline-status").textContent = error ?? describeTimeline(subject, events);
  getElement("timeline").hidden = Boolean(error);
  getSelection().removeAllRanges();
  drawTable(getElement("timeline"), ["Time", "Event", "Servers", "Freeze", "Details", "Session"],
    events.map(createTimelineRow).reverse(), "No events. A client reports a join 1 s after its first frame.");
  getElement("timeline-notes").replaceChildren(...notes.map((note) => createHtml("p", { class: "note" }, `${note}.`)));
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
    lookUpTimeline();
  }
});

