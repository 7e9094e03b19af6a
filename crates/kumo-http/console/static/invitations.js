// An invitation as a QR code and as text.

import { postJson } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import { createElement } from "./dom.js";
import { InputError } from "./fields.js";
import { hasCatalogue, isPlausibleName, resolveSite, suggestNames } from "./names.js";
import { describeTime, isolateName } from "./text.js";

const LIFETIME_SECONDS = 3600;

/** @param {string} label @param {string} value */
function createCopyField(label, value) {
  const input = createElement("input", { readOnly: true, value, onfocus: () => input.select() });
  return createElement("label", {}, label, input);
}

/** Asks before a device is limited to an unknown `site`. With a catalogue, the node refuses that. @param {string} site */
async function checkSite(site) {
  if ((await isPlausibleName("site", site)) || (await hasCatalogue("site"))) return;
  const suggestions = suggestNames("site", site).map((name) => `“${isolateName(name)}”`);
  const problem = `knows no site named “${isolateName(site)}”${suggestions.length > 0 ? `, but ${suggestions.join(" and ")}` : ""}`;
  if (!confirm(`This device ${problem}. Is it a new site?`)) throw new InputError(`this device ${problem}`);
}

/** Invites a writer that is limited to its site. @param {Record<string, string>} values */
export async function createInvitation({ name, device_site: siteText }) {
  const device_site = await resolveSite(siteText);
  await checkSite(device_site);
  const sites = (getCurrentNode()?.rules_version ?? 0) >= 5 ? [device_site] : undefined;
  const request = { name, device_site, sites, roles: ["writer"], lifetime_seconds: LIFETIME_SECONDS };
  const invitation = await postJson("/v1/invitations", request);
  const src = `data:image/svg+xml,${encodeURIComponent(invitation.qr_code_svg)}`;
  return createElement(
    "div",
    { className: "invitation" },
    createElement(
      "p",
      { role: "status" },
      `Anyone who sees this can join as ${isolateName(invitation.name)}, once, until ${describeTime(invitation.expires_at_ms)}. The new device must reach this one at ${invitation.addresses.join(" or ")}.`,
    ),
    invitation.qr_code_svg ? createElement("img", { src, alt: "QR code of the invitation" }) : "",
    createCopyField("Link for the Android app", invitation.link),
    createCopyField("Token for “kumo join”", invitation.token),
  );
}
