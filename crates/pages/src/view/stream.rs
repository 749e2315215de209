//! All pages of a view in order, for export and verification, checked against the database checksum.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use quirelog_format::{Checksum, Page, PageNumber};

use crate::bulk::Priority;
use crate::read::{PackError, PageSelection};
use crate::{Damage, Error, Result, View};

struct Cursor {
    view: View,
    stored_pages: BoxStream<'static, Result<Page, PackError>>,
    /// The number of pages that come from the manifest: those that both it and the view have.
    stored_page_count: u32,
    returned_count: u32,
    checksum: Checksum,
}

impl View {
    /// All pages in order, for an export. If they do not add up to the checksum, the last one is an error instead.
    pub fn stream_pages(&self) -> BoxStream<'static, Result<Page>> {
        self.create_page_stream(false)
    }

    pub(crate) fn create_page_stream(&self, bypass_caches: bool) -> BoxStream<'static, Result<Page>> {
        let stored_page_count = self.0.packs.manifest().state.page_count.min(self.0.state.page_count);
        let selection = PageSelection {
            packs: None,
            pages: 1..=stored_page_count,
            priority: Priority::Scan,
            bypass_caches,
            fill_caches: false,
        };
        let stored_pages = self.0.packs.stream_pages(selection);
        let checksum = Checksum::default();
        let cursor = Cursor { view: self.clone(), stored_pages, stored_page_count, returned_count: 0, checksum };
        stream::try_unfold(
            cursor,
            |mut cursor| async move { Ok(cursor.read_next_page().await?.map(|page| (page, cursor))) },
        )
        .boxed()
    }
}

impl Cursor {
    async fn read_next_page(&mut self) -> Result<Option<Page>> {
        let state = self.view.0.state;
        if self.returned_count == state.page_count {
            return Ok(None);
        }
        tokio::task::coop::consume_budget().await;
        self.returned_count += 1;
        let number = PageNumber(self.returned_count);
        let page = if number.0 <= self.stored_page_count {
            let stored = self.stored_pages.next().await.transpose();
            let stored = self.view.check_read(stored).await?.filter(|page| page.number() == number);
            stored.map(|page| self.view.0.apply_tail(page)).transpose()?
        } else {
            self.view.0.tail.get_version(number).map(|version| version.resolve_page(|| None)).transpose()?.flatten()
        };
        let page = page.ok_or_else(|| Error::Internal(format!("page {number} is absent at LSN {}", state.lsn)))?;
        self.checksum ^= page.hash();
        if number.0 == state.page_count {
            Damage::check_checksum(|| format!("the database at LSN {}", state.lsn), self.checksum, state.checksum)?;
        }
        Ok(Some(page))
    }
}
