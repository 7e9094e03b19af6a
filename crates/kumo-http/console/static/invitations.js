// An invitation as a QR code and as text.

import { postJson } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import { createElement } from "./dom.js";
import { InputError } from "./fields.js";
import { formatList, formatMessage } from "./i18n.js";
import { hasCatalogue, isPlausibleName, resolveSite, suggestNames } from "./names.js";
import { describeTime, isolateName } from "./text.js";

const LIFETIME_SECONDS = 3600;

/** @param {string} label @param {string} value */
function createCopyField(label, value) {
  const input = createElement("input", { readOnly: true, dir: "ltr", value, onfocus: () => input.select() });
  return createElement("label", {}, label, input);
}

/** Asks before a device is limited to an unknown `site`. With a catalogue, the node refuses that. @param {string} site */
async function checkSite(site) {
  if ((await isPlausibleName("site", site)) || (await hasCatalogue("site"))) return;
  const names = suggestNames("site", site).map((name) => formatMessage("common:title", { title: isolateName(name) }));
  const suggestions =
    names.length > 0 ? formatMessage("people:butNames", { names: formatList(names, "conjunction") }) : "";
  if (!confirm(formatMessage("people:thisDeviceKnowsNoSiteNamedIsItNewSite", { site: isolateName(site), suggestions })))
    throw new InputError(formatMessage("people:thisDeviceKnowsNoSiteNamed", { site: isolateName(site), suggestions }));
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
      formatMessage("people:anyoneWhoSeesThisCanJoin", {
        name: isolateName(invitation.name),
        time: describeTime(invitation.expires_at_ms),
        addresses: formatList(invitation.addresses.map(isolateName), "disjunction"),
      }),
    ),
    invitation.qr_code_svg ? createElement("img", { src, alt: formatMessage("people:qrCodeOfInvitation") }) : "",
    createCopyField(formatMessage("people:linkForAndroidApp"), invitation.link),
    createCopyField(formatMessage("people:tokenForKumoJoin"), invitation.token),
  );
}
