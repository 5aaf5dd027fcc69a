# The playable page said false things

**Found by** an independent model's test of the pages in Chromium.

| Symptom | Fix |
| --- | --- |
| "Max freeze" was 0 ms after a crash or an outage, since it counted only handovers. | The page measures every gap while it is visible. At first it omitted the rest of one after a tab switch, which a later model's test showed (`continues_a_freeze_after_a_pause_of_the_page`). |
| After its token's expiry it made no handover, and after a crash waited forever beside a green site. | It renews every minute and at `token_expired`, and offers Reconnect if that fails. The site is amber without frames. |
| It had neither a visible id nor an account. | The server issues both, and the page shows them. |
| "no refresh" and "undecodable frames" flashed after a hidden tab. | The page ignores the former. The client gives a display that resumes 800 ms before it names another reason. |
| A failed backend showed its command line. | That goes to the server's log. |
| Labels overlapped or were cut off at 320 px. | The map places each label where it is free, and small screens have their own layout. |

**Still open.** A tap catches the creature of the cell 16 m ahead if it is within 45 degrees, which need not be the tapped one. Stored logs replay with that rule, and a new kind of input would
make nodes of two releases diverge during an upgrade. So it needs a second rules version of the bundled game.
That would activate by itself with the last upgraded node, after which 0.6.0 halts, although a downgrade is promised until `format activate`. Rules cannot see the format. The hint now states the rule.

**Tests.** `browser.Browser.tells_the_player_of_its_session_its_freezes_and_a_failed_login`, `measures_freezes_at_any_refresh_rate_and_omits_pauses`, and
`OutageEventTest.an_application_that_asks_for_no_frame`.
