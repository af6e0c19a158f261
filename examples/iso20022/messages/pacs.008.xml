<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>$message_id</MsgId>
      <CreDtTm>$time</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>Rechnung 88 für März</EndToEndId>
        <UETR>$uetr</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">$amount</IntrBkSttlmAmt>
      <AccptncDtTm>$time</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Example Payer GmbH</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>PAYRDEF0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>PAYENL20</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Café BV</Nm></Cdtr>
      <CdtrAcct><Id><IBAN>$iban</IBAN></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
