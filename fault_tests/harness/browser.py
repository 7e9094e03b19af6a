"""The console in Chromium. It needs Playwright."""

import contextlib
import re
import shutil


@contextlib.contextmanager
def open_console(node):
    """Yields a page with the console of `node`, at the size of a phone."""
    from playwright.sync_api import sync_playwright

    link = re.search(r"http\S+", node.run_command("console").stdout)[0]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-sandbox"])
        page = browser.new_context(viewport={"width": 390, "height": 800}).new_page()
        page.goto(link)
        yield page
        browser.close()


def click_button(scope, label):
    scope.get_by_role("button", name=label, exact=True).first.click()
